# Fault scenarios

One cluster runs all scenarios, because starting and warming 24 JVMs takes longer than most of them. The figures are in
`docs/scenarios.md`.

## Runs that gave no figures

1. The first printed only at the end, and was stopped by its time limit. It did show that the log audit was slow: it
   sent one batch at a time and waited for each replica's fold queue. Eight batches now overlap; the gain is unmeasured.
   Scenarios now print as they end.
2. The second was killed on a machine where another cluster was still running, probably for lack of memory.

## Changes to the load driver

- The flood's and the overload's requests run on virtual threads. `Thread.start` waits until the new thread has had a core,
  and a burst that needed 700 threads put the schedule up to 580 ms behind. Requests are still timed from the schedule.
- The closed loop that measures capacity divided its answers by a time that included the wait for its last query. One
  slow query after a 3 s loop made that 240 to 470 queries/s, so the overload was less than fivefold. It now counts the
  answers within the 3 s, which raises both the offered rate and the rate that 80% refers to.

## Open misses

- **Query flood.** The simulated overload test predicted 81 to 122 ms for other advertisers; real processes gave 45 to
  6,205 ms, and slow refusals. `query-admission.md` has the causes, the fixes and what is still missed.

`mirror-lanes.md` has the causes and fixes of the misses in `narrow-link` (6.6 s) and `replay` (5.7 s).
