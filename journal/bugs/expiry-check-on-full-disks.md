# The check before an expiry failed on full disks

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With three full central disks and a statement, `retention expire` failed with "No space left on device". Only `--discard-unbilled` passed.

**Cause.** The check for unbilled amounts stores the results of its search for repeats, and writes the ledger's last entry again. Neither could use the disk's reserve.

**Fix.** Both use it. With only the first, the script still failed, at the command's second check.

**Open.** Removing the expired days from an open void does not use the reserve. It follows the expiry, which frees space, and a repeated command resumes it.

**Test.** `DocumentProtocolTest.storesWhatQueriesAndExpiriesNeedOnAFullDisk`.
