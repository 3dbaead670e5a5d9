# Small requests

**Problem.** Ad servers send 1 to 100 events a request. Each request took a virtual thread, a 64 KiB buffer, about seven
hand-offs between threads and a log record of its own. The targets for one group on 16 cores, over TLS, are 450,000
single events a second over HTTP/2, 1.5M events a second at ten a request, 50 µs per HTTP/1.1 request, two cores at 5,000
requests a second, and 70 log bytes an event at the peaks. A minimal Netty server without replication takes 36 µs per
request over HTTP/1.1 and 11.5 µs over HTTP/2.

## Design

- A small request with a cached token and a complete body stays on its connection's event loop until it joins a group.
  Anything that may block moves to a virtual thread: a new token, a partial body, a failure, an audit entry.
- One worker parses a group into one builder. If a request is refused after some of its rows were added, the accepted rows
  are copied once at the end. Removing rows at each refusal would take quadratic time.
- A token bucket allows 200 groups a second. A fixed delay would add 5 ms to senders that have nothing to combine.
- The responses that wait on one event loop share a flush, so HTTP/2 puts several into one TLS record.
- Compressed and columnar bodies are not combined, because their length does not bound their parsing time.

## Combining requests, with Jetty

`bin/benchmark small-requests --warmup 7s --duration 3s` with 3 GB heaps, the group on 16 cores of a 32-core machine.
Both versions ran in turn, three times. The third run of the new one had a profiler and only two of the loads, HTTP/2 twice.
Every replica's event count was exact in all six.

| Load | Version | Thousand requests/s | CPU µs per request | p99, ms | Log bytes per event |
|---|---|---|---|---|---|
| HTTP/1.1, one event, 3,000 connections | Before | 77, 74, 80 | 186, 183, 178 | 110, 122, 108 | 265 |
| | After | 137, 113, 163 | 92, 102, 80 | 94, 109, 60 | 65 to 67 |
| The same at a fixed rate | Before | 5 | 977, 952, 903 (4.5 to 4.9 cores) | 6.0, 10.6, 5.0 | 265 |
| | After | 5 | 614, 608 (3.1 cores) | 9.5, 9.0 | 114 |
| The same with one node paused, 40 s later | After | 5 | 303, 301 (1.5 cores) | 8.8, 8.3 | 104 |
| HTTP/2, one event, 96 connections | After | 218, 238, 203, 233 | 58, 54, 67, 58 | 32, 28, 32, 28 | 64 to 65 |
| HTTP/2, ten events | After | 77, 78 | 155, 147 | 126, 77 | 56 |

Only the log size meets its target. The changes were measured together, so their separate gains are unknown, except that
HTTP/2 saves about 35 µs a request. The warm-up was short, so the figures probably include JIT compilation.

## Netty instead of Jetty

A first profile showed only Java methods and seemed flat, so Jetty was kept, and a contended monitor in `RequestCombiner` was fixed instead.
That gained little. A profile by thread, with the kernel, then put two thirds of the samples outside the JIT compiler on Jetty's threads.

Three alternating runs on an otherwise idle 32-core machine, with the group on 16 cores, 16 s of warm-up and 8 s timed for each load, in this order.
Jetty is commit ad1682ef and Netty ab10b932. Every replica's count was exact.

| Load | Server | Thousand requests/s | CPU µs per request | p99, ms |
|---|---|---|---|---|
| HTTP/2, ten events, 96 connections | Jetty | 71, 83, 77 | 169, 153, 151 | 88, 73, 76 |
| | Netty | 100, 138, 151 | 96, 82, 76 | 67, 52, 47 |
| HTTP/2, one event, 96 connections | Jetty | 241, 240, 192 | 54, 53, 58 | 25, 25, 31 |
| | Netty | 297, 305, 258 | 27, 24, 24 | 18, 16, 95 |
| HTTP/1.1, one event, 3,000 connections | Jetty | 148, 156, 171 | 85, 80, 75 | 77, 80, 66 |
| | Netty | 195, 206, 208 | 61, 59, 59 | 26, 25, 24 |
| The same at a fixed rate | Netty | 5 | 1.9, 1.8, 1.7 cores | 8.1, 6.9, 7.2 |
| The same with one node paused | Netty | 5 | 1.2, 1.1, 1.1 cores | 8.2, 13.6, 8.0 |

With 96 connections, Netty's rate of single events is that of the closed loop: 3,072 requests in flight for 10 ms each, on 6 to 8 cores.
One later run with 384 connections, 9 s of warm-up and a busier host reached 425,000 a second on 12 cores, and 419,000 when 450,000 were offered.
It is not known whether the group or the load driver, which shared 16 cores with three replicas, was the limit.

| Change | Gain by itself, in single runs on 10 cores of a shared machine, with data in memory |
|---|---|
| Netty, with BoringSSL instead of the JDK's TLS | HTTP/2 from 54 to 38 µs, HTTP/1.1 from 104 to 80 |
| Constant response headers encoded once; the request id kept out of HPACK's table | HTTP/2 from 38 to 32 µs. HTTP/1.1 rose to 94, so such runs vary by as much. |

Netty leaves to the application what Jetty did: pipelining, half-closed connections, `100-continue`, flow control, the idle timeout and the connection limit.
`HttpServerTest` and `HttpSettingsTest` cover them. Two things went wrong on the way:

- A body's buffer first grew as one array, and kept its size. Flow control bounds only unread bytes, so one connection could have held 64 MB. Chunks are now freed as they are read.
- Large bodies are copied once more than with Jetty. On a busy 2-core machine, receiving cost 0.34 to 0.57 µs per event with either server. Reads of 256 KiB, and slices instead of copies, gained nothing repeatable and were dropped.

## What remains

| Share of the group's CPU time, with compiled code | HTTP/2 | HTTP/1.1 |
|---|---|---|
| The kernel, for clients' sockets | 6% | 31% |
| The rest of the HTTP threads: TLS, codecs, dispatching | 52% | 39% |
| Parsing and encoding events | 14% | 7% |
| Replication, disk and the event loop | 24% | 23% |

No method of this project has over 4% by itself. Longer groups would shrink the last row, at the price of latency.

## Replay and refusals

Single runs on 16 cores of a shared machine, with data in memory:

- After a cut, 4.0M events from single-event requests were replayed in 5.2 s, and then 3.5M from requests of 5,000 in 3.1 s. Both times include reconnecting, and the first had colder code.
  That is two thirds of the rate, so the target of an equal one is not shown to be met.
- In the scenario `ingest-overload`, 3,480 refusals had a p99 of 11 ms. An earlier run with Jetty, in a larger cluster, had 685 ms. The two were not compared directly.

## The acknowledgement p99 of 421 ms

The likely cause is the load driver's collector. Its heap grew into memory that the virtual machine had never touched, inside pauses, and an open-loop
latency includes those. With the old options its log shows pauses of 301 to 705 ms in the first run on a new machine, and at most 107 ms in the next two. Those fell into
the backfill, so the slow run itself was not reproduced. `bin/benchmark` now touches the heap at start, and `run` prints the driver's longest pause:
12 to 21 ms in three runs. A run with `--columnar`, in which the driver also parses every event, had a p99 of 365 ms with a longest pause of 78 ms, so pauses are not the only way to get one.
