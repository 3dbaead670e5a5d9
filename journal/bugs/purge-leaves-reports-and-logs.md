# A purged advertiser's rows stayed in finished reports and site logs

**Found by** reading; the manual admitted it.

**Cause.** A run's file does not depend on the store, and nothing deleted it before its expiry.

**Fix.** When a topology version purges an advertiser, each node discards its runs that name that advertiser or cover all. The next lookup runs them again.

**Cost.** Such a report gets a new `run_id`, and its cursors get `report_restarted`.

**Test.** `AsyncReportServiceTest.purgeDeletesTheRowsOfReportsThatCoverItsAdvertiser`.

## Site logs

**Cause.** A batch mixes advertisers, and nothing changed a batch before `log_retention` ended.

**Fix.** A site node copies each released file without the advertiser's rows, and renames the copy over it. The format stays: a batch keeps its offset, and may become empty. Nothing compares
the bytes of two nodes' copies, and folds and audits already skip purged rows. Unreleased batches are left alone, because they may be the only copies.

**Cost.** Once any advertiser is purged, each site node decodes every batch once, and its retained log again after a restart. That was not measured. A record of the checked files would save the
second pass, but is wrong after a repair from a peer that has not purged yet. A node of a retired group rewrites nothing, as it deletes nothing.

**Test.** `LogPurgeTest`; `SiteLogPurgeTest`.
