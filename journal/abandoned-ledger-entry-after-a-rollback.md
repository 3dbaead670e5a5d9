# An abandoned ledger entry made a replaced statement valid after a rollback

**Found by** an independent test of reconciliation and billing, run by a model.

**Symptom.** Two purges [repeated](pending-vote-after-a-purge.md) the entry of statement A. After a takeover, B replaced A. The takeover was undone, and the cluster rolled back to 0.2.0, which listed both as valid.

**Cause.** The original disks kept the third entry, which the takeover had lacked. `Ledger` ignores it, but `DocumentCopies` uploaded it, and release 0.2.0 read A, B, A.

**Fix.** An abandoned entry is uploaded only as `displaced-ledger`, which release 0.2.0 does not read.

**Cost.** Release 0.2.0 does not list a displaced statement that was not appended again before the rollback.

**Open.** If the takeover used a lagging copy of `backup_url`, the original location can already have the entry, and keeps it. Deleting it there was not attempted.
`DocumentRecoveryTest.earlierCopyOfAnAbandonedLedgerEntryIsDeleted` is expected to fail.

**Test.** `DocumentRecoveryTest.abandonedLedgerEntryIsCopiedOnlyAsDisplaced`.
