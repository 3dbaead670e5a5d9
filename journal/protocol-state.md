# Protocol state among the settings

## Problem

24 settings are the state of protocols, each with its own text format, and the code that changed them edited strings.

## Decision

The deletion protocol, which has the most fields and all the transitions that billing depends on, is now the record `RetentionState`. Its methods are the only writers, and an expiry without its fence throws.

It is still stored as settings. Site nodes of 0.3.0 must read the floors, purges, lineage and lateness there until the feature level is raised, and a topology is signed, so no node can convert it. Typed
fields would therefore be a second encoding beside the first for this whole release, and about 120 files would read through both. The next release upgrades only clusters that can have level 3:
it can store the record as a topology field, and delete the text formats. The lateness and lineage settings should become records in the same way.

## A recorded closing of periods

Today each node derives `closed_before` from watermarks and `max_lateness`, and several rules keep wrong clocks from reopening a period. The alternative is a decision in the metadata log: "events before T are closed".

- It would replace the settings that record changes of `max_lateness`, and `LatenessFence`, because T never falls, whatever the setting does.
- It cannot replace the sites' own rules. A site accepts events for 24 hours without the central site, so it must reject late ones by its clock, and the closing must wait until every site has confirmed
  a bound at or after T. That confirmation is today's watermark with its stored bound.
- It cannot replace the rules for fast clocks either. A closing from fast clocks would be permanent, whereas a derived one ends with their correction.
- Every report states `closed_before`, so the log would need an entry every few seconds, and a report's answer would depend on the quorum.

So it would remove at most 260 of the 1,460 lines about clocks, and add a new permanent failure. It was not built.
