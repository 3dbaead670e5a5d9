# A continuous audit
