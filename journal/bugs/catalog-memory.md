# A large catalog stopped a central node

**Found by** an independent test of the clients, run by a model.

**Symptom.** A permitted catalog with long names, or reports with `names`, exhausted the heap.

**Cause.** Each request parsed whole entries into maps, and a report held those of all its advertisers, outside the memory budget. An upload of short names took over twenty times its size.

**Fix.** Stored entries are streamed from their files. `CatalogNames` holds only the names of a window of rows, and reserves them in the responses' part of the budget.
An upload is validated into its encoded form, one upload at a time. Long names of advertisers are not cached.

| Alternative | Why not |
|---|---|
| A limit on the catalog's size | It refuses catalogs that 0.2.0 accepted. |
| A mapped index of names for each entry | It needs disk space to answer, and a row without an advertiser would search every index. |

**Cost.** A report with `names` can get 429. One whose names exceed an eighth of that part reads its advertisers' entries once for each window. An upload that writes one id in two ways, such as `1` and `01`, is refused.

**Tests.** `LargeResponseTest`; `CatalogTest.uploadValidatesAndNormalizesTheNamesOfAds`.
