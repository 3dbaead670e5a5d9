# Refusals for memory

## Problem

On 66 machines, all six missed reports of a run were `query_memory_exhausted`, on nodes that were mostly idle. Five were wide reports of the largest advertiser, and one was a dashboard.

A node with a 10 GB heap had 607 MB for plans and results, of which all queries but the oldest had to fit in the first 304. Reading the code gave four causes. The nodes kept no record of who held the memory, so their shares are not known.

| Cause | Change |
|---|---|
| A holder keeps up to a million groups for a report's later rounds, and reserved up to 280 MB for them as required memory. Most nodes have two slots of one report. | Those groups are optional. Without memory, the scan only counts them, and later rounds scan again. |
| The oldest query's memory counted against the others' half. While it had 304 MB, every query over 1 MB was refused, with half of the quota free. | The others share a half beside it. Queries of up to 1/32 of that half may use all free memory. |
| The oldest was often a stored chunk, which never grows, so no running query could use the second half. | Chunks and retained groups cannot be the oldest. |
| A refusal was final, except in an exchange's later passes. | A scan is repeated on the slot's holders for up to 4 s. If that fails, or a shard refuses, the report releases everything and starts again, up to five times within a third of its timeout. |

Large hash tables also competed with those groups, and a scan that got no memory split its unit and read it again. They now use the budget of the shards' passes, which is mostly idle once tables answer.

## Rejected

- **Waiting in the quota.** A query waits while it holds chunks on other nodes, so two exchanges can deadlock. A report that starts again holds nothing.
- **A larger quota.** The heap's parts add up to 85%, and those nodes used 9.8 of 10.1 GB.

## Checked

`SharedScanTest` runs a search while another query holds the whole quota, and `LargeResultTest` has reports that must wait. The repetition of one scan has no test of its own.
The refusals were not reproduced on a local cluster. The next run on 66 machines had none in 84,000 reports of the mix, against 6 in 171,000 before. It was shorter, and lacked the phase of high ingest, which had half of them.
