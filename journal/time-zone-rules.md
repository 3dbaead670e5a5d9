# Time zone rules

## Problem

The runtime of 0.1.0 has the rules 2026a. Vancouver stayed on UTC-7 from November 2026, so 00:30 on 1 January was reported in December.
Only a new release could change that, and each shard resolved the zone's name itself, so a rolling upgrade would have mixed two versions in one sum.

## Source of the rules

| Option | Outcome |
|---|---|
| Replace the runtime's `tzdb.dat` | Needs the JDK's internal compiler, and does nothing for a build that runs on an installed JDK. |
| Install a default `ZoneRulesProvider` | Needs a system property before the first use of `java.time`, in every launcher and test, and fails silently without it. It also hides the runtime's version, which loading files needs in order to notice changed local times. |
| **Read TZif files into `ZoneRules`, behind a `Zone` type** | Chosen. About 130 lines, and operators update it with their system's `tzdata` package. The cost is that product code must not use `ZoneId`. |

Debian had 2026f and conda-forge 2026c. The bundled archive is 306 KB. A file's recurring rule is expanded into transitions up to 2100, because
`ZoneOffsetTransitionRule` cannot directly express times such as Jerusalem's 26:00 or Nuuk's -1:00. For nine unchanged zones, the result equals the runtime's rules from 2000 to 2100.

## One version per answer

Shards could refuse a request of another version, but reports would then fail during every update. The coordinator could send each bucket's bounds,
but a year by hour has 8,760. It sends the zone's offsets around the range instead, usually one to three. An asynchronous report stores them with its definition.
