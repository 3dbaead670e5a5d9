# Two old site disks lost events silently

**Found by** reading; the manual admitted it. Reproduced on 0.2.0: answers were `current` with 20 of 30 events, although the central site, or the third node, had seen later states of both disks.

**Cause.** Trust followed a disk's id, which an old copy keeps.

**Fix.** The number of batches that a disk stores or knows to be released never decreases. Peers and central nodes store the last number that they saw, and send it in
catch-up responses and inventory requests. A node that finds both its own start and that of a concurrently recovering peer below those numbers adds a disk set to the history
from which no disk descends. The existing rules then hold the watermark until `declare-interval-lost`.

| Option | Result, by reasoning |
|---|---|
| Hold when a replica has a batch that no site node lists | An unacknowledged batch on one lost disk, a tolerated fault, would hold the watermark. |
| Hold whenever two disks went back | Two old disks in turn, during one link cut, lose nothing. |
| A new id for an old disk | The central site's evidence arrives after the nodes have caught up under their old ids. |

**Cost.** Three states in each inventory request, and one small write on each node at most every 5 s. Two disks that lose records together need a declaration even if the third had them all.

**No fix exists without a witness.** Take two runs. In both, the disks of A and B are copied, C stops, and the link is cut. In the first, A and B acknowledge a write, stop, and
get their copies back. In the second they only stop. A and B lose their memory and every byte written since the copy, and C and the central nodes have received no message since. So every node
has the same state in both runs, and behaves alike from then on. The second run has only tolerated faults, so its watermark must advance without an operator. Then it advances in the first too.
A third copy before each acknowledgement would be a witness, but a cut-off site must take writes with two nodes. Only the sender knows of the write: a query with its log position is refused.

**Test.** `OldDisksTest`; `twoOldDisksHoldTheWatermarkWithoutAWitness` is expected to fail.
