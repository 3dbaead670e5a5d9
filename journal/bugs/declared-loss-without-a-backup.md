# A declared loss ended before a backup had the survivor's batches

**Found by** an independent test of the operator's tools, run by a model. With the backups' author down, `declare-site-lost` exited with 0. The test stopped the
site's surviving node and lost the shard. The restored cluster had 100 of 700 events.

**Cause.** Unlike a retirement, the change did not wait for a backup. And only the author of the newest backup wrote the one that a change needs; its peers
waited for 3 to 5 intervals, which also delayed retirements and splits.

**Fix.** The command waits until each shard's backup has the group's final coverage. It does so after the removal, so that failing backups do not hold the watermark.
A replica writes the needed backup if neither the author nor a replica before it answers.

**Cost.** The command takes one backup longer, and does not end while backups fail. A new author uploads the open days in full.

**Test.** `ChangeRecoveryTest.declaredLossWaitsForABackupWhileTheAuthorIsDown`.
