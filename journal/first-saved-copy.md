# The first saved copy wins

## Problem

In 0.1.0 the cheapest of two differing copies won, so a retry with only the required fields took an event's cost from 2,500 to 0.
The only trace was a conflict log of 32 MiB per replica, which splits and rebuilds lost. Earlier revisions were not kept at all.

## The state of an identity

It is a map from each distinct body to its earliest time of saving. The union of two maps takes the minimum, so arrival order
cannot matter, and the winner is a function of the map. Keeping only the first time seen fails: A at 30, A at 10 and B at 20 end
as A or B, by arrival order.

The options below were reasoned, not built both ways.

| Question | Chosen | Rejected |
|---|---|---|
| When is the time taken? | Just before the log append, as an uncompressed trailer of 8 bytes per batch | While parsing: a slow request would displace a copy that was acknowledged meanwhile. |
| How is a winner's time lowered? | A row and a retraction in retimed sections, which no report scans | Ordinary retractions: a replay after a failover would make every query scan them raw. |
| Where are losers? | Superseded sections at the end of the same segment | A second store needs its own repair, split, backup, purge and expiry. |
| Section ids | New flags in the high bits | Wider low bits would renumber the sections of old segments and rollups. |
| Stored time | Delay after the event time: measured 1.35 to 1.45 bytes per row at delays of 0 to 2 s | The absolute time also pays for the time span of a small advertiser's block. |
| Reason | A fifth dictionary part, with its code in the row header's spare half | Inline text widens every row of the segment. A fifth dimension group changes all digests. |

A merge can meet a live row and a retraction of the same body with different times. They cancel in sums but not in digests, so
it moves both to the retimed sections. Otherwise a day's rewrite would never remove them.

A row in memory grows from 64 to 72 bytes. The effect on fold speed has not been measured.

## Traps

- **Rows of 0.1.0 that were displaced but not yet merged away.** Treating an equal copy as a duplicate would record a superseded
  body on one replica and not on another. So a stored row without a time makes a duplicate only if it is the winner.
- **The log audit.** With the time mixed into the hash, each retry would look absent, and its batch would cross the link again.
  A probe is therefore the body's hash plus twice the time, and matches rows saved up to 17 minutes earlier. Later retries take the
  slow path, a fold. Digests do mix the time, because two additive errors could cancel.
- **One identity with very many bodies,** as from a constant id. Looking each new row up among all stored ones is quadratic, so a
  fold step reads them once, into a hash table. A merge still compares such an identity's superseded rows with their retractions
  pairwise. That needs many bodies and lowered times together.

## Room in the formats

Batch format 2 has tagged optional columns. Segment format 3 locates columns after the id through its footer, and a missing column
has its default value. So a new dimension is a tag, a column and a dictionary part, hashed only when it is not empty, as the reason
is. Old files and digests then stay valid. The type is a column of any width on disk, and the row header reserves three more bits for it.

The [change feed](change-feed.md) also uses these times.
