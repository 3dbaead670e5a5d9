# Shared objects

At 3.7 TB a replica, backups and the archive did not scale. Backup and restore used one stream, and a restore could not resume.
Peers became due during a long first backup. Every replica downloaded the newest manifest every 30 s, archived its own copy of each
row, and read all of it again every week. Filters and cubes, a third of the bytes, never left the disks. These were read from the code.
Against SeaweedFS behind a proxy, one truncated body, one 504 or four SlowDown answers each failed a read, and two failed a range read.

## The client

The AWS SDK brings the credential chain. With its Apache client and STS, and without Netty, it adds 11.5 MB of jars. Its retry strategies count
attempts, and its call timeout hides the last failure, so that throttling would look like an outage. So `RetryPolicy` has its own loop, bounded by time.
The SDK's trailing checksums are off, because not every compatible server has them; uploads carry Content-MD5.

## The layout

| Option | Verdict |
|---|---|
| One object per file, by multipart upload | Fewest objects. But a 30 GB cube resumes only through its upload's id, abandoned uploads need a bucket rule, and directories need other code. |
| Chunks named by their own hashes | 460,000 names in every manifest and in the sweeper, for each shard. |
| A directory per file hash, with numbered parts of 8 MiB | Chosen. A manifest has one line per file, and one listing shows a file's state. |

A corrupt object should be noticed without a download. The first sketch kept the ETags in the backup manifest and in the stub. Then stubs
differ between replicas, and a copied bucket never matches again. Kept on each node, they are lost with a rebuild. So they are in the
storage: a *receipt* is an object whose name has a hash of the parts' ETags and its signer. The same receipts record that two nodes have read a file.

An upload reads the local file twice, first only to check its hash. With one pass, a node with a bad disk could write wrong parts and crash
before it noticed, and the node that resumes would trust them. So a backup runs at no more than half of the disk's read speed.

`backup_url` and `archive_url` may name one location in two ways. Comparing the URLs, or probing with an object, deletes archived rows if it errs once.
Instead each use writes its own marker, and the backups' sweeper leaves alone what has an archive marker beside it.

Random names were never reused, but hashes can be. Nodes therefore report their local sealed files to the sweeper. A file that is built again with equal bytes
while a sweeper pauses needs [more](bugs/sweep-races-upload.md).

## Stubs

Cubes have absolute offsets, so the negative offsets of archived row blocks did not extend to them. A stub instead serves any ranges of the original at their own offsets.

- With only a cube's directory on the disk, a report of a year would make two or three requests for each of 330 days. So each advertiser's smallest tables stay.
- A filter in the archive is not probed. That would cost a random page per event, while the rows of a correction or a replay lie close together.
- An archived day cannot be adopted. In a backfill, the builder would archive it at once, and each peer would build and archive its own. So a replica asks its peers first.
- Reconciliation knew cubes by their file names, so each stub would have caused a download of its day. It now knows sealed cubes by their hashes.
  The first version missed the step that drops the names of deleted files, so no sealed cube stayed verified and statements were refused. The history check found that.

Archiving itself uses one stream per replica, which suffices for 110 GB a day.

## Measurements

`bin/benchmark backup` ran one shard, one site and the driver on 16 cores of a shared 32-core machine, with 30,000 events and 300 reports a second.
Stores and objects were on a memory file system, where one `cp` copies 1,550 MB/s. S3 was SeaweedFS behind a proxy with 85 MB/s per connection,
1,250 MB/s in all, and 20 ms per response. Rounds are listed in order.

| History | Location | Full backup | Restore | Reports without, and during a backup |
|---|---|---|---|---|
| 3M events, 0.14 to 0.18 GB | Directory, new JVMs | 1.96, 0.45, 0.31 s; up to 600 MB/s | 0.21, 0.13, 0.16 s; up to 1,220 MB/s | Not recorded |
| 30M events, 1.1 to 1.2 GB | Directory, new JVMs | 268, 328, 505 MB/s | 656, 1,129, 1,393 MB/s | Not recorded |
| The same, second run | Directory, new JVMs | 335, 255 MB/s | 878, 1,578 MB/s | Overloaded in both: over a tenth unanswered |
| | Then S3 | 125, 225 MB/s | 614, 589 MB/s | Still overloaded in both |
| | Then the directory again | 668, 940 MB/s | 1,439, 1,334 MB/s | p50 6.7 and 9.7 ms, p99 37 and **153** ms |

The warm-up of 12 s was too short, so only the last row shows a cluster that kept up; a backup's threads yield to an overload. The backup that followed
a full one took 0.06 to 1.6 s with 30M events, and 0.13 to 0.92 s with 3M.

That row misses the target of at most twice the p99. Two suspects were then removed, without a profile to confirm them: low-priority threads hashed up to
16 MiB without a safepoint, and the first pass over a file allocated it in arrays that bypass the young generation. Parts are still such arrays. The effect is not measured.
