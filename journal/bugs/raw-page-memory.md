# One page of conflicts stopped a central node

**Found by** an independent test of reports, run by a model.

**Symptom.** With 10,000 identities of 100 bodies, one page with `limit` 10,000 exhausted a 1.6 GB heap. `limit` 10 returned 990 conflicts.

**Cause.** Pages were limited by identities, and reserved no memory. All identities of one millisecond were held at once, without any limit.
The route then built a JSON tree of the whole page. Pages of events had the same fault with long values.

**Fix.** `PageBuffer` keeps the first items within a count and a size, and records the last identity that it covers. A merged page ends at the
earliest such identity of any shard. A conflict cursor can point within an identity. Scans, the coordinator and the response reserve their bytes,
and are refused with a retry hint beyond it. The route converts one item at a time.

**Cost.** A page can be shorter than `limit`, or empty. A millisecond that exceeds a page is read once for each of its pages.

**Test.** `RawEventServiceTest.pagesOfLargeItemsEndAtTheirLimitsAndOmitNothing`.
