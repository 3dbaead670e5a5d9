# Raw events of a list of advertisers were not in time order

**Found by** an independent test of reports, run by a model.

**Cause.** Every page used the storage order: UTC day, advertiser, time.

**Fix.** A list is read one advertiser at a time into one page, and each read ends at the page's last time. One scan in storage order would have
to read the rest of the day for every page.

**Test.** `RawEventServiceTest.pagesOfSeveralAdvertisersAreInTimeOrder`.
