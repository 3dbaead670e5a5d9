# An upload of two million entries stopped a central node

**Found by** reading.

**Symptom.** A permitted upload of entries with only an id lost its connection on a node with a 512 MB heap.

**Cause.** Each entry takes up to about 1 KB of heap, whatever its size, and nothing limited their number.

**Fix.** An upload counts its entries before it parses them. It gets 413 `catalog_too_large` if they, or the catalog with its new ones, would exceed a third of the heap outside the budget.

**Cost.** A limit of about 50,000 entries for each GB of heap. A larger stored catalog still opens, and [can be updated](stored-catalog-above-the-limit.md).

**Test.** `CatalogTest.uploadOfMoreEntriesThanTheHeapAllowsIsRefused`.
