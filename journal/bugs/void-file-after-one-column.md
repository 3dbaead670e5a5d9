# `void-file` did not split the sections after a list of ids

**Found by** an independent test of the clients, run by a model.

**Symptom.** A list with only `event_id` was followed by a section with `void`. An event that was marked false there was voided.

**Cause.** One column trivially had a space after every delimiter, so commas no longer separated cells.

**Fix.** That rule needs two columns. The mix of sections is then [refused](void-file-skips-ids.md).

**Test.** `VoidListTest.refusesHeadersWithAndWithoutVoid`.
