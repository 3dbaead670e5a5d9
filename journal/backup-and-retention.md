# Backup and retention

Three replicas in one site do not survive the loss of that site, and disks fill without retention.
Neither is a hot path. The options below were compared by reasoning; only the chosen ones were built,
and backup throughput at scale was not measured. [Shared objects](shared-objects.md) later changed the client and the layout.

## What to copy

| Option | Verdict |
|---|---|
| Export rows by hour | Equal on all replicas, but a restore folds every event again, and days before the raw floor have no rows. |
| Archive the site logs | A restore replays all history, and a purge never takes effect. |
| Copy the store's immutable files | Chosen. A restore is a file copy. Replicas compact independently, so a takeover uploads a full copy, and compaction causes repeated uploads. |

Files are cut into 16 MiB chunks named by their SHA-256. That bounds memory, needs no multipart upload,
resumes after a failure, and uploads only the last chunks of a growing dictionary. A shared chunk pool
would need a lock between garbage collection and writers; a directory per node needs none.

Four S3 operations suffice, so the client is aws-lightweight-client-java instead of the AWS SDK. The
cost is the lack of instance roles. The test runs it against S3Proxy, its authors' own build from Maven
Central, with signature checks. The [archive's drill](archive.md#drill) used SeaweedFS.

## Failures that shaped the design

- After a disaster, systemd starts empty nodes. Their backups would displace the complete ones, so a
  backup must contain its predecessor's coverage and documents. The drill includes this case.
- Deleting backups by age trusts a clock. They have sequence numbers and are kept by count.
- Delaying releases until a backup would turn a storage outage into refused writes after `max_outage`.
  Sites get a separate report instead, which only delays deletion. It is kept in memory, because
  forgetting it retains more.
- Each backup read its predecessor's manifest, so one corrupt manifest stopped them all. Now the newest
  intact one is the predecessor. Any other read error still fails, or an outage would disable the first check.
- Sites cannot replay statements, so a new statement brings the next backup forward.

## Retention

An age such as `400d` lets one node with a wrong year delete everything. Floors are dates that the
operator publishes, checked against the operator's clock and every site's watermark. The cost is a
scheduled command for a rolling window.

That command first computed its dates with `date`, so one bad time source for the whole cluster passed both checks. A window
needs a time that no wall clock can advance:

| Option | Verdict |
|---|---|
| Nodes raise the floors | They cannot sign a topology. A second, unsigned path to the sites would let one node delete history. |
| Keep the newest N days that have events | Needs no clock, but a sparse or stopped cluster keeps its data for ever. |
| End the window at the last statement | Not every cluster has statements, and scripts create them by the same clocks. It is only a second bound. |
| Each node persists its accumulated monotonic time | Needs a rule for new disks, and state on every node. |
| The command stores a time and the nodes' uptimes, and adds the second largest increase | Chosen. An increase of uptime is a lower bound even across an unnoticed restart. The first run trusts the clocks. |

Long-term rollups cut each UTC day at the advertiser's midnight, which at most doubles their rows and answers in both zones. Quarter hours would serve
every zone, at up to 96 times the rows. Cubes take the offset at noon, where an error costs only speed; here it would lose the day of a
clock change, so the writer searches for the quarter hour in which the date changes.

The first plan applied a floor as soon as a replica saw it. That is wrong: a replica that was down
drops the old events that it has yet to fold, and keeps smaller rollups forever. Now sites reject old
events first, and the floor is published with the coverage that a replica must hold before it applies
it. A replica without that coverage cannot use a peer's rows either, so it copies the peer's files.

The same analysis showed that a split would lose the rollups before the raw floor, so at first it was
refused. Now the first child imports them. The second child must also take the parent's floor before it
folds anything: sites may still have expired events, which it would add to those that its sibling has. The
topology lists such shards, so that a replica that is rebuilt after the parent is gone obeys the same rule.

## Drill on real processes

Six nodes, `log_retention=0s`: 20,000 events of three advertisers, a backup, 10,000 more, a raw floor
inside those later events, and the purge of one advertiser. After emptying every central disk and
restoring one node, the report was complete with 10,000 clicks for each remaining advertiser, and a
full reconciliation found no difference. Both empty replicas tried to copy rows, were refused by the
check above, and copied files.

## Purging dictionaries

A purge used to leave the advertiser's ids, and the publishers that only it used, in the dictionary.

| Option | Verdict |
|---|---|
| Recode every row into a new dictionary | Sections are sorted by advertiser code, so every file and rollup is sorted and built again. |
| Overwrite unused tuples in the active dictionary's file | Wrong: a new event can reuse the code in memory, and has another value after a restart. |
| Start a generation, mark the old one's used codes, and copy it with placeholders | Chosen. No other file changes. Each purge costs one more generation and one more scan. |

Replayed batches would bring the advertiser into each new generation and so start the next, at every
flush. Folds therefore drop purged rows before they look tuples up.

## Backups during topology changes

A restore after `retire-site` lacked 2,500 acknowledged events, and one after a split whose child had no backup was refused.

One option was to restore a child from its parent's backup. That needs an offline division of a store, with its long-term rollups and
archived rows, for a state that lasts minutes. Instead the children become active only when each has a backup, so every active shard
always has one. A retirement waits until every shard's backup has the group's final coverage.

A cancelled split frees its shard ids, so a later child can find an old backup with its own id and range. A child's backup therefore
counts only if it contains the parent's, which bounds what the sites have deleted. A draining group starts a backup only once its coverage
stops growing; one per round would displace the retained history.
