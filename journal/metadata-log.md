# The metadata log

## Problem

Metadata was replicated in four ways. Documents were confirmed on any two nodes, so a complete listing needed all central nodes but one: two stopped nodes of 48 stopped
statements, catalog uploads and open voids, and so did any restart while one node was down. The ledger ran Paxos on top of those documents, with a fence that repeated its last
entry; uploads ordered themselves by claims and polling; the topology had a second Paxos instance.

## Options

| Condition | MicroRaft | The project's Paxos, extended |
|---|---|---|
| A voter returns with an old or empty disk under its name | Raft assumes stable storage. Every start would have to remove the member and add it again. That needs a majority, which a restart of all nodes lacks. | Already handled: a started acceptor merges its peers' states first |
| Only `NodeEnvironment` | `RaftStore` is synchronous (`flush()` blocks the Raft thread), so it needs a thread beside the event loop | Yes |
| Entries of tens of MB | Entries and snapshot chunks are objects on the heap | By reference, copied in blocks |
| 45 further nodes with a copy | Followers of one leader | Pull from any node |
| Takeovers merge two histories | Outside the library | The state is a set of revisions that merge |

MicroRaft was judged from its storage interface, and not built. The first row decided: the recovery rule would be our own code inside an algorithm that we do not control.

Five voters were rejected. The guarantees allow one damaged disk in *each* shard, so five voters from two shards could forget in pairs, and would need a quorum of four.
Two stopped voters are also two replicas of one shard, without which no statement is checked.

## Design

**The value that Paxos chooses is the whole state:** a list of immutable segments. There is no separate snapshot, log truncation or snapshot transfer, and catch-up, repair and
the acceptance of a large entry are one operation: copy the missing segments. The highest revision of a document wins, so the order of segments is irrelevant, a repeated write is
harmless, and the backups' format did not change.

**No elected leader.** Clients send changes to the first voter that answers, which batches them. An entry takes prepare, two accepts and a notification. A stable leader could skip the
first, but statements are rare, and there is no election timeout to wait for after a failure.

### Why it is safe

1. Entry i+1 is a single-decree Paxos instance among the voters that entry i names.
2. An acceptor stores an entry's segments before it accepts it.
3. A vote counts only if that process has merged the state of every other voter of the instance since it started. A round counts only acceptors that answer all three requests from one
   process. So two of them held the entry at once, and one that forgets gets it back from the other.
4. A read that finds no accepted entry beyond a head, on a quorum of that head's voters whose votes count, proves that head current. Otherwise it has the next index decided first.
5. Every entry records the proposer's topology version, and a read under a newer version adds an entry first. An append is conditional on that version, which is the deletion's fence.
6. A topology that removes voters is refused until the voters have moved. So a quorum of the new ones accepts it, and has all segments.
7. Compactions exclude each other. Otherwise two of them could each drop one of two equal revisions.

### Suspension

With rule 3, a lost zone and one later restart would stop billing until an operator acts. No rule for recovery alone can fix that: the restarted voter and the lost one may have
been the only holders of an entry. So the two remaining voters remove the third after 15 s. Both then hold every entry, and need only each other.
The cost: if the suspended voter returns after a second has failed, there is no quorum. Without suspension there would be one only if it had not restarted.

### Wrong first ideas

- A flag "has caught up" for each process. A voter could catch up with the voters of entry i while entry i+1, unknown to them as committed, had changed the voters. The set of merged peers is now checked against each instance.
- A migration by one node's listing. It would have made topology changes wait for all nodes but one, so two dead nodes could never be replaced. Each node now imports its own files, and only reads wait.
- Merging a late node's ledger entries like other revisions. An unconfirmed entry could then replace a confirmed one with the same number.

## Measured

Local clusters on four cores of a machine with a load average of about 130, with C1 only; one run each, so only large differences mean anything.

| Case | 0.3.0 | The log |
|---|---|---|
| 12 central nodes, 2 killed in different shards: catalog upload, open void, statement | 503 until the client gave up | 0.15 s, 0.12 s, 0.86 s |
| 4 of them killed, one in each shard and one a voter | The same | 0.22 s, 0.14 s, 0.82 s |
| Upload of one entry, median of 21, 3 central nodes | 0.065 s | 0.070 and 0.088 s |
| The same with 12 central nodes | 0.095 s | 0.16 s |
| Upload of 5,000 entries | 30 s | 0.49 s |
| Upload of 100,000 entries | Not run | 7.3 s |
| Upload of one entry beside those 100,000, median of 7 | Not run | 0.44 s |

A small write costs more than before: four rounds among the voters precede its distribution.

`ZonesIT`, with zones 40 ms apart, timed a catalog upload, two changes of a void and then a statement from the fault: 5.8 s with two nodes killed, 10.3 s with a zone cut off, 5.9 s with a zone destroyed, and 7.2 s without a fault.

### Can the tests fail?

| Removed | Detected by |
|---|---|
| The merge before a vote counts; a write's condition; the topology's fence; the recovery of an accepted entry; the wait for the voters to move | `LogModelTest`, within 4 seeds |
| The second accept; a read's decision of a pending entry | Not by 12 seeds of `LogModelTest`, so each has a scripted case in `MetadataLogTest` |
| The deletion's check of unbilled amounts | `bin/simulate --billing`, seed 1 |

### Competing proposers

Under overload the first voter answers some clients too late, and they select the second. The two proposers then preempted each other, and a client whose change failed moved to yet another one.
In the simulator, with 240 ms between the voters and one client 400 ms from the first, 27 of 48 changes failed, and that client committed one in a minute.

| Option | Result |
|---|---|
| A backoff in proportion to the round | Not built: a busy first voter starves the second, whose base is outdated after every wait |
| Clients follow a hint to the last proposer | Not built: a paused proposer would cost each client a timeout |
| A preempted proposer forwards its changes to the earlier one | Chosen. No change fails, and each client commits at least 10. |

A change whose proposer was paused took 7.4 s even with pings of the proposer: a copy from it waited 5 s, and the next proposer's first round, which is always preempted, waited 2 s for its vote. It now takes under 3.5 s.

### Reports with a log position

A replica records its new days and advertisers before such a report reads them. Through the log, that made reports wait for the voters. The record now goes to the replica's disk and to one peer's
own record, enters the log in the background, and meanwhile travels with the change feed's probe of each process.

| Median of a report with a new advertiser; 2 shards, 6 clients, 15 s, one run each | 0.3.0 | Through the log | Now |
|---|---|---|---|
| No fault | 0.23 s | 0.25 s | 0.23 s |
| One replica of each shard paused | 0.22 s | 0.81 s | 0.23 s |
| Two paused | 0.24 s | 2.2 s | 0.24 s |

### A voter that is dead at the upgrade

A new log still needs all three voters, or `--skip-vote`. Letting two start it is unsafe: A and C start it without B; later C is down, A has a disk from before the upgrade, and B returns.
A and B then cannot tell that from a first start, and begin a second log. All of those faults are tolerated. Other shards' nodes could serve as witnesses, but a cluster of one shard has none.

With S shards, two sets of q witnesses share 2q - 3S nodes, of which S may have old disks. So q must be 2S + 1, which one dead node allows from two shards on. The witnesses would also have to agree on the first voters, since A and B
can start while A and C do. That is a second consensus protocol, with all central nodes as its acceptors, for a case that happens once and that `topology replace --skip-vote` resolves. It was not built.

## Report definitions stay outside

The plan was to move them too. They are immutable until cancelled, so they need no order, and their quorum is already two replicas of one shard, which are in two zones. Moving them would cost more than it deletes:

- Each shard may hold 100,000, and one can list 10,000 advertisers. In the log, any `report` token could put gigabytes on every node, and into every voter's catch-up. A smaller limit would break the documented one.
- Every node rebuilds the index of a kind when it changes. The 0.44 s above, for 100,000 documents, would recur with each submission.
- A submission needs two replicas of any one shard, and one round trip. Through the log it would need the first shard, and a read and a write, which took 0.31 s in the simulator with zones 40 ms apart.
- A lookup would still ask the shard's nodes, which have the runs.

They now share the log's `QuorumCall`.
