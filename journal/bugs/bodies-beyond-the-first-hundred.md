# Only an event's best 100 bodies were listed

**Found by** reading: the guarantees said that every losing body stays listed, and the API's manual said 100.

**Symptom.** `conflicts` and `revisions` silently omitted further bodies. An event with a conflict in an early revision and 100 later revisions had no conflict at all.

**Cause.** The scan bounded the size of one item by dropping bodies, and a cursor could not continue after them.

**Fix.** A history still has at most 100 bodies, but the page ends with it and the cursor names its last body. The next scan keeps the bodies after that one,
the current body, and for conflicts the winner of the revision that it continues. The dashboard and the correction commands join the items.

**Cost.** Each identity with over 100 bodies ends a page, and each of its pages reads all its bodies. A page of conflicts is empty if its 100 bodies have none.

**Test.** `RawEventServiceTest.pagesListEveryBodyOfIdentitiesWithHundredsOfBodies`.
