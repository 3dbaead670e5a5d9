# A large catalog of 0.2.0 could not be updated

**Found by** reading.

**Symptom.** A stored catalog above [the entry limit](many-catalog-entries.md) got 413 for one new advertiser, and for an upload of all its entries.

**Cause.** The limit applied to the catalog and to each upload, whatever was stored.

**Fix.** For such a catalog, the limit applies to the new entries of an upload.

**Cost.** Its size is unbounded, as in 0.2.0. Other catalogs keep the limit: an entry is an advertiser, and 1 GB of heap holds 17 times the 3,000 of production.

**Test.** `CatalogTest.storedCatalogAboveTheLimitCanBeReplacedAndExtended`.
