# Acknowledgement latency against Kafka

**Problem.** The site log replaces Kafka. Its target is an acknowledgement p99 of at most half of
Kafka's, at equal load and with fsync before the acknowledgement. **The target is
missed at both loads.** The last section has the current figures.

## Method

```sh
ADROLLUP_JAVA_OPTS="-Xms8g -Xmx8g -XX:+UseZGC -XX:+AlwaysPreTouch" \
  bin/compare-kafka --data-dir target/run --warmup 13s --duration 10s
```

The JVM options apply to the load driver only, so that its collector adds no long pauses. One driver
sends generated NDJSON open-loop, first to one site group with one shard behind it, and then to
Kafka 4.4. Each system gets every load untimed first. The run fails unless the stored event count
and the topics' end offsets equal what was sent.

Kafka has three brokers and a separate controller, `flush.messages=1`, `min.insync.replicas=2`,
`acks=all`, `linger.ms=0`, 12 partitions, 4 replica fetchers and 7 producers. A request body is one
record, which spares it per-event work. These values were chosen once, not searched.

The work differs in both directions:

- adrollup parses, validates and encodes every event before it acknowledges, and three central nodes
  mirror and fold on the same cores and disk. Kafka stores opaque bytes and has no consumer.
- Kafka waits for fsync on all three in-sync replicas; adrollup waits for two nodes.
  `--kafka-replicas 2` would equalize that, but such a topic takes no writes with a broker down. It
  was not measured.

## Results

Commit 541e88a on a 32-core AMD EPYC virtual machine, all processes on one ext4 disk, on which a synchronous 64 KB
write takes 0.28 to 0.38 ms. Each cell has three runs with different seeds, in milliseconds. A run
times 3,000 or 4,500 requests, so its p99 rests on 30 or 45 samples. The second load is the largest
site's peak.

| Events/s, per request | System | p50 | p99 | p99 ratio |
|---|---|---|---|---|
| 30,000, 100 | adrollup | 3.3, 3.1, 3.5 | 11.0, 8.3, 8.8 | 1.20, 0.71, 0.85 |
| | Kafka, lz4 | 4.3, 4.5, 4.6 | 9.2, 11.7, 10.3 | |
| | Kafka, uncompressed | 5.4, 5.5, 5.9 | 17.3, 14.8, 16.2 | |
| 450,000, 1,000 | adrollup | 13.1, 11.2, 11.6 | 41.6, 30.8, 33.7 | 2.41, 1.72, 2.03 |
| | Kafka, lz4 | 9.1, 10.4, 9.7 | 17.3, 17.9, 16.6 | |
| | Kafka, uncompressed | 10.0, 12.5, 10.4 | 76.2, 147.4, 20.1 | |

The ratio is taken against the faster Kafka variant. Against the producer's default, no compression,
the median run at the higher load would have seemed to meet the target (33.7 against 76.2 ms).

## What is not known

The expectation was that waiting for the faster of two peers would halve the tail. It did not. The
floor is one fsync, since the writer's and the peer's run in parallel: about 0.3 ms on the idle disk,
a tenth of the smaller median. The rest was not profiled. The median grows by 8 ms with ten times
the request size and 15 times the event rate, which suggests per-byte work rather than the protocol.
Candidates, each to be measured by itself:

1. The JDK HTTP client's transfer of the uncompressed body.
2. Parsing, encoding and compressing a request before its append.
3. Site fsyncs that wait behind the central nodes' flushes on the shared disk.
4. Collector pauses: the brokers have Kafka's usual 20 ms pause goal, and site nodes the default.

## After the work on site cost

Commit c18d89e, with the changes of [site-cost.md](site-cost.md) and a client that sends a body without copying it.
The same command with `--kafka-compression lz4`, three runs:

| Events/s, per request | System | p50 | p99 | p99 ratio |
|---|---|---|---|---|
| 30,000, 100 | adrollup | 3.5, 6.1, 4.3 | 4.7, 12.7, 6.8 | 0.33, 1.04, 0.46 |
| | Kafka, lz4 | 5.7, 6.3, 6.2 | 14.3, 12.2, 14.7 | |
| 450,000, 1,000 | adrollup | 4.9, 8.6, 5.7 | 10.4, 23.4, 12.7 | 0.24, 1.18, 0.58 |
| | Kafka, lz4 | 14.1, 8.4, 11.0 | 42.7, 19.9, 22.0 | |

The median run meets the target at the lower load and misses it at the higher. Both systems vary by a factor of two
between runs, for a reason that was not found, so neither verdict is firm.

Timers in a site node during an earlier run split a request of 1,000 events into 0.1 ms to receive, 1.4 ms to parse and
1.8 ms to append. One fsync took 0.6 ms at the median and 1.4 to 5.3 ms at p99, so the tail is mostly the shared disk's.

## Commit 699e6c6

The same command, three runs with new seeds, on an otherwise idle 32-core machine whose host stole under 0.03 cores:

| Events/s, per request | System | p50 | p99 | p99 ratio |
|---|---|---|---|---|
| 30,000, 100 | adrollup | 3.1, 3.9, 3.4 | 7.9, 10.0, 8.5 | 0.97, 1.11, 0.86 |
| | Kafka, lz4 | 4.3, 3.1, 3.6 | 8.2, 9.1, 9.9 | |
| 450,000, 1,000 | adrollup | 6.2, 7.2, 6.7 | 19.6, 20.5, 19.9 | 1.30, 1.42, 1.15 |
| | Kafka, lz4 | 8.9, 7.8, 8.2 | 15.1, 14.4, 17.3 | |

**All six measurements miss the target.** adrollup's p99 is about Kafka's at the lower load, and worse at the higher. Kafka's own
p99 is about a third lower than in the runs of c18d89e, so the machines differ. The two commits were not run alternately,
and whether adrollup became slower is unknown.

## Commit ab10b932, with Netty

Three runs with `--warmup 8s --duration 8s`, on an otherwise idle 32-core machine:

| Events/s, per request | System | p50 | p99 | p99 ratio |
|---|---|---|---|---|
| 30,000, 100 | adrollup | 3.2, 2.9, 2.8 | 10.2, 8.9, 9.1 | 0.77, 0.68, 0.70 |
| | Kafka, lz4 | 3.7, 3.8, 3.4 | 13.3, 13.0, 13.0 | |
| 450,000, 1,000 | adrollup | 8.2, 7.4, 7.8 | 21.2, 20.7, 20.2 | 1.40, 1.72, 1.71 |
| | Kafka, lz4 | 8.5, 7.4, 6.6 | 15.2, 12.1, 11.8 | |

**All six miss the target.** adrollup's figures are about what they were, so the HTTP server was not the cause.

`bin/benchmark small-requests` measured the higher load once with a faulty peer, over TLS: p99 was 17 ms with all nodes, 21 with one paused and 30 with one stopped.
