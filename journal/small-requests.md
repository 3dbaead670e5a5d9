# Small requests

**Problem.** Ad servers send 1 to 100 events a request. Each request took a virtual thread, a 64 KiB buffer, about seven
hand-offs between threads and a log record of its own. The targets for one group on 16 cores, over TLS, are 450,000
single events a second over HTTP/2, 1.5M events a second at ten a request, 50 µs per HTTP/1.1 request, two cores at 5,000
requests a second, and 70 log bytes an event at the peaks. A minimal Netty server without replication takes 36 µs per
request over HTTP/1.1 and 11.5 µs over HTTP/2.

## Design

- A small request with a cached token and a complete body stays on Jetty's selector thread until it joins a group.
  Anything that may block moves to a virtual thread: a new token, a partial body, a failure, an audit entry.
- One worker parses a group into one builder. If a request is refused after some of its rows were added, the accepted rows
  are copied once at the end. Removing rows at each refusal would take quadratic time.
- A token bucket allows 200 groups a second. A fixed delay would add 5 ms to senders that have nothing to combine.
- Responses are written by connection, so that HTTP/2 can put several into one TLS record.
- Compressed and columnar bodies are not combined, because their length does not bound their parsing time.

## Measurements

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

## What remains

The profile of Java code is flat: the largest entries are TLS (8% of samples), HTTP/1.1 header parsing (4%), and Jetty's
locks and buffer pool (5%). It does not show the kernel. So it is not established that Jetty is the limit, and Netty was not tried.

The monitor of `RequestCombiner.saveRequest` was the most contended one: about 1,200 waits of 3 to 7 ms on one node in
30 s. It woke the event loop while it was held. It no longer does, and the gain of that is not measured.

The event loop keeps its timer heap, since it now runs tasks per group and not per request. The longest collector pause was
36 ms, and the acknowledgement p99 of 421 ms ([site-cost.md](site-cost.md)) is still unexplained.
