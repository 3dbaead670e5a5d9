# Who may delete from the backups and the archive

## Problem

A restore used the original's configuration, so the copy had its cluster id, node names and keys. Its cleanup
asked only its own nodes what they referred to. A test restored a second cluster beside a running one, with
`archive_deletion_delay=0s`: three seconds after it was ready, two of the original's three archived segments
were gone. By the code, such a copy could also prune the original's backups and release its sites' logs.

## Options

These were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A lease in the bucket | A paused holder deletes after its lease has ended. It says who may delete, but not what the other cluster needs. |
| Copy the archive at each restore | Safe, but a restore then takes as long as copying years of rows. |
| An owner for each data directory | Every replaced disk leaves an owner that only the operator can declare dead, and sites cannot tell owners apart. |
| A prefix for each lineage, with pins that shrink | The first plan. Pins pass from one lineage to the next while a third reads them, which needs a second listing, and a shard that survives a partial disaster refers to objects that no backup lists. |
| One owner at a time, and read-only drills | Chosen. Archive ids are random, so writes never collide and only deletion needs an owner. Pins never change. |

The price is that nothing is deleted from the archive between a takeover and `backup reclaim`, and that a takeover
needs both locations to be reachable.

## Why it is safe

- A takeover writes its claim before its nodes exist. A sweep selects objects first and reads the claims last.
  If it sees no claim, what it selected was in no backup that the successor can have read.
- A drill writes its pin and then checks that the backup still exists. A sweep reads backups and then pins, so it
  sees at least one of them.
- Backup keys contain the lineage, so namesakes neither overwrite nor prune each other's.
- A replica reads the claims between writing a backup and reporting it to the sites. So even a site that has not
  learned of the takeover keeps everything after the backup that the successor restores.
- Two restores of one lineage would be the original problem again, so a shard's restore is a claim too.
- A claim is a write followed by a listing. That works on directories and on servers without conditional writes.
- A lineage's topology versions start at a multiple of a million. With the next consecutive version, two changes
  to a cut-off original would have outranked the takeover, and removed its nodes.

A copy of a machine's disk makes no restore and has no new identity. For that case, and for nodes that start
empty, a sweep deletes only if every watermark has advanced since the mark, and a node schedules backups only once it
has heard from a site. A copy that has a node's key and a route to the sites is that node; nothing here stops it.

`reclaim` is the one step that rests on the operator's word. As a check on it, superseded nodes rewrite a heartbeat
object, and `reclaim` refuses while one changes.

## Property test

`OwnershipTest` interleaves uploads, backups, pruning, sweeps, drills, takeovers, reclaims and restores with every
configuration that has existed, one storage request at a time, with crashes and long pauses. Replicas are a model; the
protocols are the real classes. Superseded clusters never stop. It checks each deletion, and at the end that one more
takeover and reclaim leave no unneeded segment or chunk. 150 seeds had 406 restores after takeovers, 2,518 drills, 254
reclaims and 2,980 deleted segments. The suite runs 60, on which these faults were tried:

| Fault put into the code | First failing seed |
|---|---|
| The sweep ignores claims, or pins, or that the lineage is not reclaimed | 1, for each |
| A restore accepts any configuration | 1 |
| A restore ignores a lost race for its claim | 42 |
| A drill does not check the backup after pinning | None, so it has its own test |
| The sweep reads claims first, or pins first | None. A deletion needs two sweeps, and the second reads them after the first one's selection. |

## Drill on real processes

One site, two shards and SeaweedFS on loopback. Each total was compared with the input files.

| Step | Result |
|---|---|
| Restore with the original's configuration; take over from the running original | Both refused |
| A drill beside the original, which then purged an advertiser | The original deleted 8 of its 12 old segments and kept the 4 pinned ones. Both clusters were exact. |
| One shard paused with SIGSTOP, more events, a takeover onto new addresses | Exact. A second restore and an early `reclaim` were refused. |
| The paused nodes resumed | All three exited. |
| Every central node killed, and a takeover from an outdated cluster directory. One shard restored, the other started on its old disks. | Exact, and a full reconciliation found no difference. |
| `reclaim` | 8 backups deleted. Of 40 segments, the 28 in use stayed. |
| Every archived object deleted or changed in one byte | The scrubs reported 28, and `verify` failed. Both passed once the objects were put back. |

After the takeover, second replicas wrote the new lineage's backups: the old backup's age made them due at once, each
with a full upload. A lineage's schedule now starts when a node first sees it.

## A reference to a missing object

A review found that a replica restarted from an old image of its disk can refer to segments that have since been deleted.
Its reads of them fail, which is safe. But a peer that is rebuilt from it copies the references, and the sweep would then delete
that peer's intact copy. A sweep now deletes nothing while a referenced segment is absent. An upload in progress also counts as
absent, which postpones deletion to a later sweep. An object that exists but is corrupt is found only by the scrub.
