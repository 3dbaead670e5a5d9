# The history check of a lost zone

**Problem.** Zones had only scripted tests on one machine. Nothing recorded what clients get at the peak rate while a zone fails on separate machines.

## Decisions

- **Clients that know nothing of the faults.** Each zone has its own, and they compete for the same next statement. One record then shows the pauses outside a lost zone, the
  attempts inside a cut-off one, and any second successor. The outages are added to the record afterwards, so late faults need no other schedule.
- **A pause is bounded only inside an outage.** The first version bounded every pause that overlapped one, and so charged a zone's return to its loss. No promise covers that time, so it is only reported.
- **Evidence for log positions.** A row counted only if the answer's own watermark had not reached the write. On a slow cluster it always had, so a long run failed for lack of evidence,
  and the short test ran up to three times. Now a report without a position follows each with one, and its older watermark proves that the node had to wait.
- **The recounts precede the last statement,** because the first run aborted at that statement and so had none.

## The first run

Commit 7a5c2f4e on 22 virtual machines with 128 cores: three sites, four shards in three zones 40 ms apart, TLS, and 375,000 new events/s for 480 s, which is the peak for each shard.
Zones were cut off twice, paused, left without power and destroyed twice, for 35 to 70 s each. Links were tunnels that use the machines' cores.

| Promise | Result |
|---|---|
| Exact answers under true watermarks | No violation in 15,823 answers; 5.3M rows were checked exactly |
| Reports continue within 10 s | At most 1.8 s at any surviving node; catalog uploads and open voids 5 s |
| A cut-off zone neither bills nor deletes | None of 60 requests that need a quorum succeeded there |
| Statements continue within 30 s | **Failed.** Four outages of six had none, and the run had four in all. |
| A zone rejoins under load | 5 to 9 s after a cut or pause; 19 to 36 s from empty disks, with 1.2 to 2 GB a node |

Statements waited for a log audit that looked up each event, at about 500,000 a second, and that every fault started again. The run gave up after 300 s, and so recounted no replica and no chain.
A local rehearsal at 3,000 events/s had shown pauses only at a zone's return, because its audits were short.

Another rehearsal, of commit 06edbeae, lost the quorum for a whole outage: a restarted voter was ready while it was still suspended.

## The second run

Commit 772ecf86 keeps the audit's sums across failures, and needs two verified replicas of a shard. With the same machines and faults it created 28 statements and reached its end;
the table has the figures. It still failed: with a zone and a site cut off together, the next statement took 30.5 s. One reconciliation ran for about 20 s of those.
A cut-off site makes the audit look events up, which is the likely cause; it was not profiled. The limit was not changed, and the run was not repeated.

| Promise | Result |
|---|---|
| Exact answers under true watermarks | All 16,878 answers. Each zone's replicas, the warehouse and a chain of 28 statements equal the recount of 183M events. |
| Reports continue within 10 s | At most 1.6 s at any surviving node |
| Statements continue within 30 s | 14 to 22 s when only a zone was lost; **30.5 s** with a site. Without a fault they came about every 15 s. |
| Catalog uploads and open voids continue | At most 5 s |
| A cut-off zone neither bills nor deletes | None of 43 requests that need a quorum succeeded there, and two purges published nothing. |
| Two zones carry the ingest | No 5 s of the load had under 400,000 acknowledged events/s, repeats included. |
| A zone rejoins under load | Ready and current 5 to 10 s after a cut or pause, 13 to 21 s after the power loss, and 15 to 28 s from empty disks |

The client reached its final reads 207 s after the load, and so missed the first scheduled round of pauses. Which step was slow was not recorded.
