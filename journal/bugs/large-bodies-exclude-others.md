# One slow request with a large body excluded other advertisers

**Found by** an independent test of [the bound on query bodies](large-query-bodies.md), run by a model.

**Symptom.** On a heap of 512 MB, one advertiser's slow export with 800 KB of filters made another's query of that size get 429. Of 128 concurrent chunked queries of 3.3 MB, none succeeded.

**Cause.** One caller leaves half of the capacity to the others, but a reservation could need seven eighths. Chunked bodies held partial reservations while they waited for each other.

**Fix.** A caller's only reservation needs at most half of the capacity, for responses too. Of the reservations that hold memory and need more, the largest waits, and the others get 429 at once.

**Cost.** Responses can reserve 12% of the heap instead of 9%, and two of the largest queries can run at once. Two callers together can still fill either memory.

**Tests.** `LargeResponseTest.oneCallerCannotExcludeTheLargestReservationOfAnother` and `growingReservationsDoNotDeadlock`.
