# The Java client and the loaders

The targets were 1M events/s from one client core, and at most 500 ms of delay from a paused node.
Figures are from `ProducerBenchmark` on a shared 2-core machine at load averages of 13 to 34, which also
ran the six nodes. Latency there exceeded the hedge delay, so the CPU figures include duplicate requests.

The roofline is an estimated 0.5 µs an event: 300 ns to write 392 bytes of JSON, and 200 ns to copy them
into a socket. The client takes 2.5 µs, or 400,000 events per CPU second, so the first target is not
met. The calling thread takes 1 µs of it, mostly in Jackson's generator.

| Option | Result | Decision |
|---|---|---|
| No compression | 2.4 to 2.6 µs | Default, since clients are at the site |
| Zstandard level 1 | 3.9 to 4.5 µs, 19% of the bytes | Optional |
| Publishing the body as one buffer, without the JDK's 16 KiB copies | 3.0 to 3.4 µs | Reverted; a gain was expected |
| Fixed hedge delay of 150 ms, with one probe of a slow node every 2 s | At most 281 to 338 ms a pass with a node under SIGSTOP | Chosen |
| Hedge delay of twice the mean latency | 2.3 to 2.7 µs, and 798 to 893 ms with a paused node, on a busier machine | Reverted: no CPU gain, and no bound |

## Loaders

`load` parses locally and sends NDJSON through the client. That parses each event twice, but gives
column mapping, Parquet, files of any size and source line numbers with one validator. Hardwood reads
Parquet without Hadoop. Process CPU time, including start-up and compilation:

| Input | CPU seconds |
|---|---|
| CSV, 39 events | 3.3 |
| CSV, 10,442 events | 4.1 |
| CSV, 500,000 events | 10.2 |
| NDJSON with zstd, 500,000 events | 10.8 |
| Parquet, 500,000 events | 12.4 |

The Kafka source forwards record bytes without parsing them. Its throughput has not been measured.

## Uncopied bodies, again

Round trips to a trivial loopback server, with the variants interleaved on a busy 2-core machine. Medians of 1,000, in ms:

| Variant | 43 KB | 430 KB |
|---|---|---|
| The JDK's `ofByteArray` | 0.98 | 3.56 |
| Uncopied slices of 512 KiB (kept, in `ApiRequest` only) | 0.53 | 2.85 |
| With a direct executor | 0.46 | 3.63 |
| With a direct executor and blocking `send` | 0.29 | 2.58 |

`ApiClient` keeps `sendAsync`, through which it bounds the time of the whole response. The producer was not measured again.
