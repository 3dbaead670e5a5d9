# Columnar batches from the Java client

## Problem

The client formatted each event as JSON, and the site parsed it again. That cost 2.4 to 2.6 µs in the client and
about 1.1 µs at the site. The target is 1M events/s from one client core, with much less work at the site.

## Decisions

- **The wire format is the log's batch format**, from the same builder and codec. The client therefore depends on `model`.
- **The batch itself is uncompressed.** `Content-Encoding` already has a size limit, a header cannot cause a large allocation, and the client needs no LZ4.
- **The site encodes the batch again.** Storing the client's bytes would be cheaper, but every replica would then decode bytes that a client chose,
  with a time of saving, duplicate tuples or unused tuples. This was not built.
- **There are two validation paths, and only one rejects.** A clean batch is checked by column. Any other goes row by row through `EventRecord`, so codes
  and details equal those of JSON. One rejected row or one void sends its whole batch down that path, whose cost was not measured.
- **An event that the format cannot hold is sent as JSON**: an id of 65 bytes, or a lone surrogate, which `String.getBytes` would turn into `?`. The client repeats no error message.
- **A 415 selects NDJSON**, per node and for a minute. There is no version negotiation. `load` saved 30,000 of 30,000 events on a 0.1.0 cluster, which logged four refusals.
- **The Kafka source parses its records.** That moves parsing from the site to the source; it does not remove it. The source's throughput was not measured again.

## Measurements

Thread CPU time per generated event, at 2,000 events a request. These are single runs on a 2-core machine with a load average near 20, which inflates them.

| Site (`IngestPathBenchmark`) | Bytes | Median (range of five passes) |
|---|---|---|
| NDJSON | 430 | 1,542 ns (1,176 to 1,622) |
| Columnar | 90 | 532 ns (491 to 629) |

| Client (`ProducerBenchmark`, to a mock server without TLS) | Calling thread | All threads |
|---|---|---|
| Default JVM options, 100,000 events a pass, last 8 of 40 passes | 1.4 to 1.9 µs | 2.7 to 3.9 µs |
| `-Xbatch`, serial collector, a profiler, 30,000 events a pass, every 20th of passes 140 to 200 | 0.56 to 0.58 µs | 1.15 to 1.4 µs |

The client's target of 1 µs is not met in either run. The first was still getting faster, probably because the background compiler had little CPU time;
the two runs differ in too many ways to prove that. In the second, tuple dictionaries are the largest part of the calling thread's profile.
The other threads take over a millisecond per request, which points to the JDK's HTTP client.

## Larger batches

`ProducerBenchmark` sent 100,000 events a pass to a real site, on 16 cores of a shared 32-core machine. Cells are the medians of the last 31 of 130 passes, in two alternating runs.

| `maxBatchEvents` | All threads, µs per event | Calling thread | Other threads |
|---|---|---|---|
| 2,000 | 1.51, 1.53 | 0.94, 1.01 | 0.57, 0.52 |
| 8,192, so that batches close at 1 MiB (chosen) | 1.48, 1.34 | 1.11, 0.97 | 0.38, 0.37 |

**The target is still missed.** In a profile with 500,000 events a pass, half of the calling thread's time went to reading and encoding the events' strings.
The benchmark's prepared events do not fit the CPU's caches, so a program that sends each event as it creates it may pay less.
