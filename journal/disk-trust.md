# Disk trust and removed sites

## Problem

Three runs of release 0.1.0 lost acknowledged events while every check passed.

- A cut-off site acknowledged 100 events, lost its three disks and restarted. The empty nodes caught up from
  each other, and answers were `complete`.
- A node was down during `retire-site`. Later it ran beside an emptied peer, and the two acknowledged 2,000 events.
- A site was declared lost during a power outage. It came back and acknowledged 3,000 events.

Nothing at the central site remembered which disks a group had, and nobody contacted a removed node.

## Which disks to trust

Only the last option was built; the others were rejected on paper.

| Option | Result |
|---|---|
| Disk ids in the topology | Only the operator can sign it, so each emptied disk, a tolerated fault, would need a command. |
| Require each checkpoint to contain the replica's coverage | Misses the loss of two disks, because the third lists everything that was mirrored. |
| One group id, which the first three disks agree on | A disk that fails during the agreement produces two ids, and holds the watermark under a tolerated fault. |
| Trust the first id seen for each node | Central nodes must agree on which was first. A disk that was replaced long ago stays trusted. |
| A history of catch-ups that only grows | Merges by union, so it needs no vote. It works during a cut, because the site's disks carry it. |

A disk is trusted if it descends from every set of three disks that ever formed the group. A central node that
lacks a part of the history can therefore only lose trust in a wrong disk when it learns more sets. A set counts only when
two of its disks have recorded it: one node reads its peers at different times, and could name disks that never coexisted.

A replacement by the operator needs only one trusted peer. Batches that only the two lost disks shared are then gone,
so that command declares the interval lost in the same topology version.

## What the simulator found

The first `declare-interval-lost` only reset the trust. Two of the first 15 `--site-loss` seeds did not converge:
three new disks no longer list the streams that were released earlier. An emptied replica could then have satisfied a
checkpoint without them. The declaration now stores the mirrored batches; mirrors add them to each checkpoint, and
site nodes store them as released.

The new messages also changed the random delays of `RepairTest`, whose shard restart case then failed. Without
them it failed for 15 of 20 other seeds, because its nodes did not start together. They do now, and all 20 pass.

## Removed nodes

A removed node used to exit when it learned of its removal, but it never did learn. Polling former addresses from the
central site was rejected, because those machines get other uses. The site node calls instead, and only while no mirror polls
it, so a healthy cluster sends one heartbeat round for each start. It keeps running, because an exited node can neither report nor
supply its batches.

Refusing writes until the first answer would close the remaining window, but a site must take writes after a restart during a cut.

Recovery puts the group back into the topology without writes, so mirrors, deduplication and coverage work unchanged.
Sending the events again through another site was rejected: it needs a second reader of the log, and validation would
refuse the events that have become too late.
