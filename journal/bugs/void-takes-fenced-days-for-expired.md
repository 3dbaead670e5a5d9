# Open voids took fenced days for expired

**Found by** reading, in an independent test of billing, run by a model.

**Symptom.** After an interrupted `retention expire`, a statement said that a void's events had expired, and advised `void-late --skip-expired`. That removed days
from the void whose events were still stored, so they were billed.

**Cause.** Both used the ingest floor, which an expiry raises before its checks, and lowers again if one fails.

**Fix.** Both use the raw floor, which `/v1/write-limits` now has. Sites reject the void of an event between the floors, so `void-late` then keeps the open void, and exits with 1.

**Tests.** `FencedVoidTest`.
