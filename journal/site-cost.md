# CPU cost of a site node

**Problem.** Ingest should cost half of ClickHouse's CPU time, about 4.5 µs an event over all nodes. Sites alone took 7.

## Roofline (estimates, per event of 429 bytes that encodes to 55)

| Stage | Bound | Estimate | Measured, after a minute |
|---|---|---|---|
| Receive | Three copies of 429 bytes | 0.15 µs | 0.32 µs |
| Parse and encode | [ingest-parsing.md](ingest-parsing.md) | 0.6 µs | 1.36 µs |
| Two replications and one fetch | Five passes of AES and of the kernel over 55 bytes | 0.15 µs | 0.50 µs |
| Three writes | Page cache, 165 bytes | 0.1 µs | 0.58 µs |
| Protocol | Ten messages per 5,000 events | 0.02 µs | 0.32 µs |

The measured column is CPU time by thread name on a 32-core machine at 1.5M events/s, before the parser's last two changes.

## What the profile showed

A node gets only 10 to 30 requests a second. Its per-request code therefore stays in the JIT's profiling tier for many
minutes, where one step of the protocol costs about 0.5 ms, and 18 copies of C2 took 2 to 3 cores meanwhile.

Four changes were made together, and their separate gains were not measured: BoringSSL for node connections, the tail of a
stream served from memory, workers woken last-in first-out, and the new parser. With default JVM options, sites then took
4.3 µs, of which the parser took 1.4 instead of 3.3.

## JVM options

The three nodes of every site had different options in one run, so each variant received the same 500,000 events/s.
Cells give µs an event, with C2's part in parentheses.

| Options | 0 to 30 s | 50 to 65 s |
|---|---|---|
| G1, defaults | 5.7 (1.2) | 4.3 (0.6) |
| Serial collector, 4 processors, C2's thresholds times ten | 5.2 (0.3) | 4.3 (0.2) |
| Serial collector, 4 processors, all thresholds divided by ten | 6.7 (3.0) | 3.7 (0.6) |

Local clusters on large machines take the lower thresholds. They keep G1: the collector was 1% in every variant, and a
serial collection of a full heap would stop a node for seconds. Young pauses of 40 to 57 ms came with growth of the young
generation into untouched memory; with a bounded one they were 3 to 4 ms.

## Leaving per-request code to C1

The lower thresholds had a price. In the first minute at 1.5M events/s, the 18 copies of C2 took 1.7 to 2.5 µs an event,
more than the parser's 1.4. Local site nodes now give C2 only the code that runs per event or per byte, and size their
thread pools for their share of the machine. A node on its own machine keeps the JVM's defaults, since it compiles once.

Three alternating runs of `bin/benchmark run --events 10000000 --event-rate 1500000 --seconds 20 --warmup-seconds 6` on 32
cores. The same commit turned off Netty's leak detector and kept a sealed segment's index, each about 1% of a profile.

| | Before (2791c59) | After (2be1631) |
|---|---|---|
| Sites' CPU seconds in the live phase | 327, 268, 263 | 173, 184, 185 |
| Event loop and network threads, seconds since the start | 70, 62, 60 | 70, 75, 74 |
| Acknowledgement p99, ms | 50, 38, 36 | 39, 40, 52 |
| Report p99, ms | 83, 65, 58 | 53, 60, 68 |

So the protocol's code is about 15% slower, and a local cluster that stays at the peak rate for many minutes loses a
little. An acknowledgement p99 of 443 ms, seen once with this warm-up, recurred in none of these six runs. It did in
one of three later ones, at 421 ms, so the compiler options were not its cause. [The load driver](small-requests.md#the-acknowledgement-p99-of-421-ms) probably was.

A profile of the rest is flat. Per event, the network threads take 0.39 µs, disk threads 0.34, HTTP 0.37 and the event
loop 0.21. Waking threads is 0.23 µs of that, and copies in the JVM 0.2.

## Tried and left out

Zero-filling log files ahead of the writer was expected to halve fsync, which then has no size to record. Three writers
at 300 appends a second, on a disk that other loads shared; p50 and p99 in ms:

| | 9 KB | 70 KB |
|---|---|---|
| Append (kept) | 1.8, 10.9 | 0.83, 3.1 |
| `fallocate` | 1.2, 7.7 | 0.82, 1.9 |
| Zero-filled beforehand | 0.62, 1.7 | 0.62, 3.3 |
| Zero-filled 1 MB ahead | 0.47, 4.4 | 0.55, 4.6 |

The first two 9 KB cells are slower than the 70 KB ones, so they show mostly the other loads. The remaining 0.2 to 0.3 ms
did not justify writing every byte twice. That file system had no journal; one with a journal may gain more.

## Cold start

In the run that compared JVM options, the load reached 1.5M events/s after 2 s. The replicas' lag, sampled every 5 s,
peaked at 7.6 s and was 0.4 s two samples later. That was before the final JVM options.

## Fast uploads starved other requests

`OperationsIT` once exceeded its 5 s connect timeout beside eight large uploads. A virtual thread that decrypts a fast sender's
body never blocks, so two of them occupied both carrier threads. Six 40 MB uploads over TLS, to a node on 2 cores with C1 only:

| Option | Another client's handshake | Slowest upload |
|---|---|---|
| Before | 2.1 to 3.5 s | Not recorded |
| `Thread.yield()` every 256 KB | 0.1 to 3.1 s | 4.6 s |
| Large bodies are read on all but one core (chosen) | 20 to 44 ms | 6.4 and 7.1 s |

The cost on a large machine was not measured.
