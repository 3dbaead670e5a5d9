# Pages of an asynchronous report stopped a central node

**Found by** an independent test of the clients, run by a model.

**Symptom.** Concurrent pages of 50,000 rows with long values exhausted a small heap.

**Cause.** A page collected all its rows, and only then reserved 200 bytes for each. A download reserved 1 MiB, whatever the size of its blocks.

**Fix.** A run records the size of its largest block. Pages and downloads reserve twice that before they read, and hold one block at a time. For a run of 0.2.0 they assume the longest keys.

**Alternative.** Blocks limited in bytes would admit more requests, but a node of 0.2.0 finds a row's block by division.

**Cost.** The loss of a node during a page aborts the response, where it gave an error status.

**Test.** `LargeResponseTest.pagesOfLongKeysAreRefusedBeyondTheBudget`.
