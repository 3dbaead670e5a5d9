# A split after a declared loss dropped expired days

**Found by** an independent test of [a repair's fix](empty-replicas-outvote-lost-batches.md), run by a model.

**Symptom.** A shard had expired batches that were declared lost because another shard lacked them. After a split or a repair, reports omitted their events: 1,000 of 1,481 remained.

| Case | Cause | Fix |
|---|---|---|
| `retention_barrier` is empty or wholly declared lost | An empty child holds such a barrier, so it applied the raw floor, and no longer awaited its inheritance. | A joining child applies no floor until then. |
| The only parent replica with those batches starts after the children | Their file copy skipped the expired days. If it was rejected, a row repair adopted the coverage without them. | A joining child copies those days, and does not fall back to rows. |
| The split ends before that copy | Neither readiness nor the final coverage included declared-lost batches. | Activation and removal wait for those of every parent replica that answers. |
| Two replicas are emptied, and the third returns far behind | Each side tried to copy the other's store, and neither contained the other. | The third copies rows. |
| The third folds each batch later than its peers | They resumed folding after each rejected copy, so it never contained their coverage. | They stop folding for 1 s before a retry, at most every 5 s. |

**Cost.** Those pauses delay fresh events until the copy succeeds. Rows are slower to copy than files.

**Open.** If the only replica with those batches is down until queries have moved to the children, their expired events can stay omitted, under `data_loss`.
A retiring parent folds nothing, so its store never contains that of a child which has folded since. Waiting for all three replicas would block every split with a dead node after a real loss.
`LostBatchRepairTest.childrenCopyFromAParentReplicaThatReturnsAfterTheirActivation` is expected to fail.

**Test.** `LostBatchRepairTest` and `SplitShardTest`.
