# Asynchronous reports and drill-down

**Problem.** A report of 20 million rows must run in a 1 GB heap and survive the loss of a node.

| Division of the work | Outcome |
|---|---|
| By time range | Not built. It scans once, but a group is in many runs, so `having` and an order by metric need a second external sort, and one millisecond cannot be divided. |
| By range of the group hash | Chosen. Each range holds whole groups, so one merge of sorted runs suffices. Each range scans the data again, which is why a round's size grows with the heap: one row per KiB. |

Only the definition is replicated, on two of a shard's three nodes. A lookup that finds no run starts
one, so nothing monitors runs. Two runs can coexist after a partition, and cursors therefore name theirs.

**Measurement.** `ExportBenchmark --rows 1200000` on two shards with 384 MB heaps, on a 2-core machine
with a load average near 30, from cold JVMs: every row was correct and in order. Computing took 23.7 s,
and the downloads 3.6 s (CSV, 45 MB), 6.6 s (NDJSON, 158 MB) and 21.0 s (Parquet, 10 MB). These times
mostly reflect the machine's load. [Billing](earlier-performance.md#reconciliation-statements-and-raw-events) has the run with 20 million rows.

**Splits.** An id named its shard, so a split lost the shard's reports. It now holds a position in the hash
space. Children copy the definitions in their range from the parent, and new ones are written to both. The
document store was rejected: it cannot delete, and would copy each definition to every node.

**Drill-down.** The first version decoded every row before it tested filters. Ids and tuples are now tested on
coded rows. Without an advertiser, each page also scanned its day from the first advertiser: a dry run over
622,000 of a day's 15M events had not finished after 40 s. A page now starts at its cursor.

**Parquet.** Hardwood 1.0, which reads Parquet input, cannot write, and version 1.1 could not be
resolved. The writer is parquet-java, with parquet-floor in place of Hadoop.

**Repeated ids.** The event time is part of the identity hash, so an id's repeats are on different shards
and no shard can find them alone. Shards first return their smallest id hashes, and a second scan
resolves only the hashes that occur twice. A page costs two scans and examines about 2 million ids, so
listing a whole range is quadratic in its size.
