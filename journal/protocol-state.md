# Protocol state among the settings

## Problem

24 settings are the state of protocols, each with its own text format, and the code that changed them edited strings.

## Decision

The deletion protocol, which has the most fields and all the transitions that billing depends on, is now the record `RetentionState`. Its methods are the only writers, and an expiry without its fence throws.

It is still stored as settings. Site nodes of 0.3.0 must read the floors, purges, lineage and lateness there until the feature level is raised, and a topology is signed, so no node can convert it. Typed
fields would therefore be a second encoding beside the first for this whole release, and about 120 files would read through both. The next release upgrades only clusters that can have level 3:
it can store the record as a topology field, and delete the text formats.

`LatenessState` and `LineageState` are records of the same kind. No other product code names their settings, so only their `read` and `encodeValues` would change with the storage.

### Why the storage did not change

The three states are read or written in 85 product files and 43 test files. 54 of the former name a retention setting directly, in 135 places. Three designs were examined, and none was built.

| Design | Obstacle |
|---|---|
| A typed field of `Topology` from level 3, which every reader uses | Readers take a `Settings`, so all of them change. Each transition needs both encodings, because a cluster at level 2 must still purge, expire and take over. |
| Typed only in the JSON; settings in memory | A third conversion, and no reader gets simpler. It is also lossy: `48h` and `172800000ms`, or an absent key and a default, become one value, whereas `AutomaticSuccessors` and the signature compare text. |
| Records in the metadata log | Site nodes need the floors, purges, lateness and lineage, and have no copy of the log. A takeover changes the lineage without any central node. Only the operator's signature keeps a central node from forging a purge. |

The first is the right one once level 2 can be dropped. Until then it adds an encoding and removes none, and the text codec must stay in any case to verify the topologies in older backups.

## Ending a deletion without its command

A fence is a signed topology version, so only the operator could remove one. A command that was killed, or whose fence was committed after it had given up, left sites refusing events and statements waiting.

| Option | Why not |
|---|---|
| A fence that expires by the sites' clocks | A fast clock would admit events that the deletion's check has not seen. Sites of 0.3.0 would ignore it. |
| The command signs the deleting version in advance | An expiry's barrier is known only after the fence. |
| The fence carries the signature of its release | Every site node would hold a valid successor, and a compromised one could fork the topology. |

The command instead stores that signature in the metadata log before it publishes the fence, and renews a lease. `DeletionMonitor` publishes the release after 60 s without a renewal. The log orders it with the deleting version,
so the lease matters only for liveness. The version that ends the trimming of open voids is signed in the same way, so the trimming moved to the central nodes too.

## A recorded closing of periods

Today each node derives `closed_before` from watermarks and `max_lateness`, and several rules keep wrong clocks from reopening a period. The alternative is a decision in the metadata log: "events before T are closed".

- It would replace the settings that record changes of `max_lateness`, and `LatenessFence`, because T never falls, whatever the setting does.
- It cannot replace the sites' own rules. A site accepts events for 24 hours without the central site, so it must reject late ones by its clock, and the closing must wait until every site has confirmed
  a bound at or after T. That confirmation is today's watermark with its stored bound.
- It cannot replace the rules for fast clocks either. A closing from fast clocks would be permanent, whereas a derived one ends with their correction.
- Every report states `closed_before`, so the log would need an entry every few seconds, and a report's answer would depend on the quorum.

These are the known faults about clocks and closed periods, with what a recorded closing would do to each, by reasoning:

| Fault | With a recorded closing |
|---|---|
| [A raise blocks statements](bugs/raise-blocks-statements.md) | Fixed |
| [A new site under slow clocks](bugs/new-group-under-slow-clocks.md) | Fixed, if the site learns T before it accepts events |
| [A discarded watermark](bugs/slow-clock-discards-a-watermark.md) | Fixed for statements; reports stay `partial` |
| [An emptied peer lowers a bound](bugs/emptied-peer-lowers-a-bound.md) | Fixed only while the site reaches a central node |
| [Two fast clocks reject valid events](bugs/two-fast-clocks-reject-valid-events.md) | Unchanged: the site's own bound remains |
| [All clocks go back](bugs/all-clocks-set-back.md) | Fixed, at the price of the next row, from which no node can tell it apart |
| [All clocks were fast](bugs/watermarks-under-wrong-clocks.md) | Worse: clocks that are a year fast for a few seconds would close the coming year, and sites would reject every live event until an operator reopens it |

So it would remove at most 260 of the 1,460 lines about clocks, and add a new permanent failure. It was not built.
