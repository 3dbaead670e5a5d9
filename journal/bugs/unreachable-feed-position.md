# The change feed returned a position that no query could meet

**Found by** an independent test of the core, run by a model.

**Symptom.** If only one shard had a batch, every query with the feed's `min_watermark` got 503: during a link cut, or forever if the batch was unacknowledged and its only site disk was lost.
Statements then got `unaudited_ranges`, and `declare-range-lost` found nothing to declare.

**Cause.** The position was the union of the shards' coverages, and each shard needed all of it. The declaration considered only batches that a site node knew.

**Fix.** The position names what all shards have. If the next cursor describes rows of a batch that another shard still lacks after the confirmation, a `log2:` entry requires that batch of one hash range.
`declare-range-lost --range` accepts batches that only shards know, and statements no longer count declared batches as unaudited.

| Rejected by reasoning | Why |
|---|---|
| Only the intersection | A refetch could read a replica that lacks a listed batch, which is not listed again. |
| Always an entry for each shard | Shards differ all the time under load, and the `changes` command of 0.2.0 cannot read such entries. |
| Declaring such batches without `--range` | A healthy batch that is written between the observation of the sites and of the replicas looks the same. |

**Cost.** One more round of small requests per call. While a node of 0.2.0 answers, the position is still the union.

**Tests.** `ChangeFeedTest.returnsAPositionThatEveryShardHas` and `requiresABatchOnlyOfTheShardThatHadIt`; `DeclareRangesLostTest`; `StatementGateTest.requiresAcceptanceOfFoldedBatchesThatNoSiteRetains`.
