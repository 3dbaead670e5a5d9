# A late `--undo-split` lost events

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After the sites had deleted the batches since a split, `take-over --undo-split` succeeded. Reports had 1,000 of 3,000 events, and nothing could restore the cancelled children's backups.

**Cause.** The command checked only that the parent had an older backup.

**Fix.** It asks every current and retired site node for `GET /v1/log/batches`. It refuses, before any change, if a batch of the children's newest backups is neither there, nor in the parent's newest backup, nor declared lost.

**Cost.** Each group that has written since the parent's backup must answer, even a retired one.

**Open.** The check and the new topology's arrival at a site are not atomic, so a batch can reach `log_retention` in between. A fix would suspend deletion before the check, and was not tried. `UndoneTakeoverTest.splitIsNotUndoneIfASiteDeletesBatchesDuringTheCommand` is its expected failure.

**Test.** `UndoneTakeoverTest.splitIsUndoneOnlyWhileTheSitesStoreTheLaterBatches`.
