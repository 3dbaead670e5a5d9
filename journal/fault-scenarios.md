# Fault scenarios

One cluster runs all scenarios, because starting and warming 24 JVMs takes longer than most of them. The figures are in
`docs/scenarios.md`.

## Runs that gave no figures

1. The first printed only at the end, and was stopped by its time limit. It did show that the log audit was slow: it
   sent one batch at a time and waited for each replica's fold queue. Eight batches now overlap; the gain is unmeasured.
   Scenarios now print as they end.
2. The second was killed on a machine where another cluster was still running, probably for lack of memory.

## Open misses

- **Query flood.** The simulated overload test predicted 81 to 122 ms for other advertisers; real processes gave 45 to
  6,205 ms, and slow refusals. `query-admission.md` has the causes, the fixes and what is still missed.

`mirror-lanes.md` has the causes and fixes of the misses in `narrow-link` (6.6 s) and `replay` (5.7 s).
