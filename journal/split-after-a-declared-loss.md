# A split after a declared loss drops expired days

**Found by** an independent test of [a repair's fix](empty-replicas-outvote-lost-batches.md), run by a model. The causes are from reading. No fix has been attempted, and no test in CI shows these cases yet.

| Case | Reports, marked `complete` | Cause |
|---|---|---|
| An intact shard is split, and `retention_barrier` is empty or wholly declared lost | 1,000 of 1,481 | An empty child holds such a barrier, so it applies the raw floor, and no longer awaits its inheritance. It should apply no floor until then. |
| Two replicas are emptied, and the split starts while the third, which has declared-lost batches, is down | 1,000 of 1,497 | `FileRepair` compares declared-lost batches only outside a split, so the children adopt the coverage without the days. |
| Two replicas are emptied under live writes | 1,000 of 1,503, still after 30 s | Their copy is rejected about once a second, probably because neither store contains the other. |
