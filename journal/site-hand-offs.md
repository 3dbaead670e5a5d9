# Fewer hand-offs on a site node

**Problem.** A request of 300 events cost its group 5 ms of CPU time, of which parsing was an eighth. It caused about 50 context switches, and one of 5,000 events about 70.

## Changes

- **An idle event loop runs on the thread that would wake it** (`LoopQueue`): a network thread with a message, a disk thread after an fsync, a parser with a batch.
  After 1 ms that thread hands the rest to the loop's own. Ready tasks are in a queue instead of the timers' heap, on all nodes.
  Central nodes keep their own thread, because their longer tasks would stall connections; that was not measured.
- **No request has a thread of its own.** The connection's thread copies a body straight into the blocks that the parser reads, and completes the response.
  Before, a virtual thread copied it a second time, and woke for every read.

## Measurements

Three site nodes without a mirror, plain HTTP/1.1, Poisson arrivals. The three versions ran at the same time on four shared cores, with C2 for the per-event code only, as in a local
cluster. CPU time is from the kernel's accounting, without the JIT compilers. These are single runs of 10 s, and the last two rows also have [the flat parser](flat-line-parser.md).

| | 300 events at 29,000/s: µs per event | Switches per request | p50 / p99, ms | 5,000 events at 100,000/s: µs | Switches | p50 / p99, ms |
|---|---|---|---|---|---|---|
| Before | 21.6 | 51 | 6.4 / 22 | 3.71 | 72 | 17 / 99 |
| The loop on its callers | 21.2 | 42 | 5.8 / 26 | 3.48 | 64 | 15 / 235 |
| And no request threads | 19.3 | 30 | 5.2 / 30 | 3.06 | 36 | 13 / 102 |

The same versions in turn, with C2 for all code, took 18.8, 19.7 and 16.8 µs, and 3.47, 3.65 and 2.53. Their p99 was 37, 34 and 24 ms, and 143, 164 and 83.
So the loop's change gains nothing measurable in CPU time by itself, and the p99 of such short runs shows mostly the machine's other load.

The final code ran beside the old once more, at load averages above 100. Each cell has two consecutive periods of 10 to 12 s.

| Requests | CPU µs per event: before | After | p50, ms: before | After | p99, ms: before | After |
|---|---|---|---|---|---|---|
| 5,000 events, 100,000 events/s | 4.3, 4.1 | 3.3, 3.2 | 22, 18 | 16, 14 | 225, 112 | 136, 81 |
| 300 events, 29,000 events/s | 30.6, 28.8 | 25.6, 23.6 | 15, 10 | 12, 8 | 131, 49 | 135, 35 |
| One event, 1,500 a second | 994, 1,142 | 938, 1,151 | 26, 24 | 31, 24 | 78, 55 | 91, 52 |

## Wrong guess

Wake-ups were taken for the cost, at 18 µs each. Halving them saved a tenth. The time is in the code that follows a wake-up, which runs 30 times a second on
cores whose caches other work has emptied: the parser itself takes 1.5 times as long in a node as in a loop. The profile is flat.

| Share, for requests of 300 events | |
|---|---|
| Four messages between nodes, with TLS, JSON and the loop tasks that they start | 40% |
| Three writes and fsyncs, with their loop tasks | 24% |
| HTTP | 17% |
| Parsing, encoding and the append | 17% |

## Tried and left out

| Option | Outcome |
|---|---|
| One peer gets each batch at once, and the other gets 100 ms of them together, or earlier if the first is slow (`options/deferred-third-copy.patch`) | The profile promises a fifth. Two runs beside the kept design gave 27.7 against 28.8 µs, and 27.6 against 27.2. The machine was so overloaded that most batches probably exceeded the 10 ms after which both peers get them, so a quiet machine may show the gain. A paused peer would delay an acknowledgement by up to that time, where today it delays none. Three tests of the log, which expect three copies at once, fail with the patch. |
| Combining requests above 64 KiB | Not built. At 29,000 events/s a node gets 32 such requests a second, so a wait of 5 ms would find a second one for one request in seven. |

## What stands in the way

The targets are 7 µs and 1.3 µs. A request of 300 events needs two messages, two responses and three fsyncs, which alone take 12 µs an event here. Only
sharing them between requests, at the price of latency, or the deferred copy, can remove that.

A token with the backfill scope adds two fsyncs of the audit log to each request. The full-size runs sent all events with one, which explains their sites' `ForkJoinPool` threads.

## Repeated bodies

The JSON bodies of a stream's requests and confirmations never change, so their bytes and values are cached (`RepeatedBody`). The same change replaced streams by loops in the code that runs for each batch.
One node of a group ran the old code and two the new, with requests of 300 events at 29,000 events/s. Without the audit's threads they took 4.01, 3.82 and 3.74 µs an event, a gain of 6%. In a profile, the bodies had been about half of that.

The target of 7 µs is still **missed**, at 12 to 14. This profile is from before the change, in µs per event:

| Threads | Total | Kernel | Largest parts |
|---|---|---|---|
| Network | 4.1 | 1.2 | Loop tasks 1.3, TLS 0.7, sleeping 0.6, sending 0.5 |
| Disk | 3.3 | 2.2 | `fdatasync` 1.6, writes 0.5, loop tasks 0.5 |
| Parser | 2.2 | 0.2 | Parsing and encoding 1.4, the append 0.5 |
| HTTP | 1.8 | 0.5 | The start of the request 0.6, the response 0.4 |

The kernel, the parser and TLS alone take 6.2. Other ways to write the log were timed in turn on one thread, on ext4 without a journal, in CPU µs for each write and sync:

| | 1 KB | 19 KB | 280 KB |
|---|---|---|---|
| Append (kept) | 181 | 241 | 389 |
| After `fallocate` | 162 | 186 | 350 |
| Zero-filled 1 MB ahead | 195 | 187 | 364 |
| Direct I/O | 218 | 199 | 238 |
| Direct I/O, zero-filled ahead | 147 | 136 | 251 |

The best would save 1 µs an event, and send every fetch and audit to the disk instead of the page cache. Preallocation would save up to 0.5. Neither was built.
