# Review of the test changes since 0.2.0

**Found by** an independent review, run by a model, of commits e4d1fec9 to 5b303a04. The reviewer had written none of them.

## Changed tests

| Test | Verdict |
|---|---|
| `AccessControlTest` | **Weaker, and restored.** It skipped the new `started` audit entries. It again counts all entries, and none may contain the token. |
| `StatementTest` | **Weaker, and restored.** It no longer checked the advertiser in `overlaps`. Expecting a refusal for a second chain over a billed period is stricter. |
| `RepairTest` | Stricter than in 0.2.0, but **weaker than in 0.1.0**; see below. |
| The history checker, `ClosedDayChecksTest`, `DamageRunTest`, `WarehouseTest`, `TestCluster`, `RecountScheduleTest`, `EventFilesTest`, `PollLoopTest`, `XlsxRowWriterTest` | Stricter. |
| `ResultMemoryTest` | Rewritten, because the product now refuses where it waited. Its assertions are exact. |
| `CorrectionIT` | As strict. It turns the new automatic voids off so that its former assertions still apply, and `OpenVoidTest` covers them. |
| `Mutation` | As strict. The mutated call moved to another class, and `MutationTest` detects all 29 mutations. |
| `UpgradeIT`, `ReleaseFixtureTest`, `KafkaSourceIT`, `RecipeChecks`, `failures.spec.ts`, the simulator, and the other changed files | As strict. Assertions moved into helpers, or follow changed signatures. The ITs and browser tests were only read. |

The three reviews in [Restoring weakened tests](restored-tests.md#reviews) hold, by reading. The history check again has its failing seed and heap. It still
runs at a fifth of its former rate, and obtains a statement only under one scripted fault, not under the random ones. The guarantees state both.

**A flaky test.** On a loaded machine, `StatementTest` twice got a 503 for an event that it sends while a purge spreads to the site. Those bodies were not recorded, and 15 repeats passed.
The likely cause is the new refusal `retention_changed`, which is right: with continuous requests after each purge, 3 of 206 got it, and none of 239 that first waited until the
site node had the purge. The test now waits for that, and a failure shows the body.

## The restart of a shard

Release 0.1.0 promised that the replica with the most batches answers as soon as it reaches a peer. The former test starts three replicas 0 to 17 ms apart. After 1 s, in 20 seeds:

| Replicas that answer | Seeds |
|---|---|
| Only the largest disk, as that test required | 3 |
| The largest and the middle one | 4 |
| Only the middle one | 13 |

Requiring the middle one to stay silent was wrong, as it cannot know that a third will start. But the largest need not wait for it: in four seeds both answer, each under its own watermarks.
So the promise was narrowed, not shown to be impossible. The shard answers within 1 s in every seed, and all batches end on all disks; its first answers can have older watermarks than
the largest disk would give. `RepairTest.largestDiskAnswersAtOnceAfterAStaggeredRestart` has the former promise, and passes since a [later fix](bugs/staggered-restart.md).

## Tests that are expected to fail

The other 21 ran three times without their annotation. Each failed at its last assertion, with the values that its bug explains. One of the 63 runs failed in its setup, with an
`IOException`, which the annotation does not excuse: that machine's ephemeral ports overlapped those of `TestCluster`. The one that depends on an asynchronous memory fault failed alike in 40 further runs.

## Guarantees

No promise became weaker than the documents of 0.2.0 as a whole. Two rows gained a condition that another place already had: **One winner** (a void wins, and times of saving
need feature level 2), and **Restore** (the storage keeps its objects). The latter lost its exception for a site that is short of disk space.

## Later changes

Two independent tests, run by a model, read the later changes. `StatementGateTest`, `RecipeChecks`, `ChainOwnershipTest` and `BillingModelTest` are as strict, though the model's stored chains
overlap in about 75% of its seeds instead of 87%. `ZoneTest` and `ChangeFeedTest` keep their assertions, but `SharedZoneRulesTest` and `RetentionTest` now show the wiring.
`DumpQuotingTest` had become weaker, since its exhaustive cases state the line ending. It has gained the assertion that the review asked for: each is equal or rejected without it.

## Second review

Another independent review, run by a model, covered commits 5b303a04 to c25faaa3. The ITs and the history check were only read.

| Test | Verdict |
|---|---|
| `ImmutableDictionaryTest`, `UnknownCurrencyTest` | **Each lost an expected failure whose bug is only partly fixed.** Both are restored, and still fail. |
| `BillingModelTest` | **Weaker, and restored.** It no longer forced an expiry over an overlap. Now only the new run with different bounds omits that, for an open bug. The former version also passes its 400 seeds. |
| `ChainOwnershipTest` | **Lost a case** when its dates changed. The former expectation contradicted the manual; those dates are back, with the documented result. |
| `DumpQuotingTest`, `EventFilesTest` | Their former inputs are now rejected as ambiguous. Other tests assert that, and one missing assertion was added. |
| `KnownLimitsTest` | As strict. Two cases pass in `WatermarkAgeTest`, on the watermark that answers state. `EncodedBatchTest` replaces one that bypassed ingest. |
| `Mutation.FUTURE_CHECKPOINT` | As strict. The check moved to the replica, and an age of 0 defeats it. |
| `SimulatedNetwork` | Right. A name that is added again can have a lower generation, so the topology version decides the route. No fault is removed. |
| `ClosedPeriodTest`, `AccessControlTest` and the rest | As strict or stricter. Sites may call one more endpoint, which the manual lists. |

**One promise became weaker, and is [restored](bugs/all-clocks-set-back.md) for errors up to `max_lateness`.** `CentralTimeTest.slowClocksOnAllNodesChangeNoClosedPeriod` passes on 5b303a04, and is expected to fail on c25faaa3. Slow clocks are a tolerated fault.
The change that broke it admits late events after all clocks were fast, which is not one. **Shard restart** had lost its promise for the first two replicas, and has it again.

| Claim that no fix exists | Verdict |
|---|---|
| [Two old disks](bugs/two-old-site-disks.md) without a witness; [a replaced machine](bugs/replaced-and-cloned-machines.md) with an emptied peer | Proofs: the indistinguishable run has a guarantee of progress. |
| [Clones and revoked certificates](bugs/replaced-and-cloned-machines.md); [zone rules](bugs/zone-rules-differ-between-nodes.md) | Proofs only while the other party is unreachable |
| [Vanished wrong figures](bugs/change-feed-omissions.md) | A proof for faults that leave no file |
| [Re-stamped copies](bugs/copies-outside-the-search.md) | A proof that none can be decided, but not that none can be flagged |
| [Slow clocks](bugs/slow-mirror-changes-closed-period.md); [fast clocks and a reboot](bugs/watermarks-under-wrong-clocks.md) | Not proofs. The runs are indistinguishable, but refusing in both is safe. |
| [Streams](bugs/streams-are-never-forgotten.md), [mapped pages](bugs/read-errors-stop-replica.md), [dictionaries](bugs/dictionaries-on-a-full-disk.md), [rollback](bugs/rollback-drops-statements.md) | Not proofs. Each has a design that was not built. |

## Later changes

An independent test, run by a model, read these. The history check's `BillingClient` is as strict. The click case of `RepeatGateTest` is an expected failure again, since its fix was undone.
`FullDiskTest.expiryOfOnlyRawRowsFreesAFullDisk` restores the workload of a former expected failure. The [new expectation](bugs/replacement-repeats-a-double-charge.md) of `BillingModelTest` has been reviewed: it keeps the final equality, but its two allowances reuse the product's rules.
