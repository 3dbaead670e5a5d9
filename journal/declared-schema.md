# Declared dimensions, types and amounts

The manual is [docs/schema.md](../docs/schema.md).

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Where a dimension is stored | A group of its own, with one dictionary part and one column of codes | Wider tuples: independent dimensions multiply a group's tuples, and would relabel every cube |
| What files and hashes know | Numbers only. The topology's schema is the one map to names. | Names in files: every node that copies rows would need a current schema |
| Defaults | Code 0, no bytes, and nothing in a hash | Hashing every column: a declaration would change all stored digests, and turn retries into conflicts |
| The model | `Dimension`, `EventType`, `Measure` and `Metric` are classes with canonical instances | Enums beside a second hierarchy: two paths through the engine |
| A declaration | Two topology versions: staged, then active | One version: a sender could fail over from a site that has the field to one that rejects it for good |
| A staged field in a request | 503 for the request | 422 is final. Accepting it would let a sender succeed before every site can. |
| A missing site | Nothing is staged until all sites answer | Staging first: a sender that already has the field would get 503 for all its events until the site returns |
| Client batches | The batch lists the names of its declared fields, and the site renumbers them. An unknown name gets 415, and the client sends NDJSON, which has the errors for each event. | The cluster's numbers: a batch cannot show that they mean this cluster's fields |
| Serving tables | Separate *declared* tables, with one base of all dimensions and rollups of one declared dimension | More keys in the existing tables: independent dimensions leave one row per event, for every report. A table for each dimension: a report with two of them would have no source. |
| Long-term rollups | Campaign, day and one declared dimension | Every combination, which is as large as the raw rows that expire |
| Corrections | `Event` carries declared values by number, and tools ask for retired fields too | Rebuilding events from known names silently clears the others |

A batch has version 3 only if it holds something declared. A segment of version 6 lists its declared columns, and records the order of its superseded rows.

## Measurements

The cost to a cluster that declares nothing was measured with two builds in one JVM, alternating on 350 batches of 5,000 events, in both orders.
The median ratio of CPU time was 1.016 for parsing and 1.002 for folding. Separate processes differed by 30% on the same busy host.

One store and one parser thread, 2M events, second round, in CPU ns per event:

| | Built-in | Wide without the URLs | Wide |
|---|---|---|---|
| Parse and encode | 1,280 | 5,000 | 5,830 |
| Fold and flush | 1,140 | 2,340 | 3,710 |
| The same with compaction and cubes | 1,610 | 4,250 | 6,540 |
| Bytes in the site log | 55 | 129 | 182 |

A third of wide parsing interns values in the batch's 32 dictionaries, and a fifth tokenizes.

### Ingest

CPU µs per event of `benchmark steady` at 15,000 events/s, in periods of 12 s. [Later work](wide-ingest-cost.md) has the profile and newer figures.

| Period | 3 | 4 | 5 | 6 | All four |
|---|---|---|---|---|---|
| Built-in, NDJSON | 27 | 20 | 21 | 18 | 21 |
| Wide, NDJSON | 51 | 38 | 41 | 108 | 62 |
| Built-in, columnar | 37 | 23 | 19 | 20 | 24 |
| Wide, columnar | 54 | 39 | 31 | 106 | 59 |

Three periods cost about twice as much with the wide data set. In the last, the replicas' fold and background threads take most of the time, probably to convert a full dictionary.
An earlier run with other periods gave 26 and 74. Only a run with many such conversions would give the true mean.

### Dashboards on tables

The command is in the manual. It times one node's scans, in mean CPU ms; each row adds to the one above.

| Rollups of a declared table | By a declared dimension | By a built-in one | Bytes per event | Build, CPU µs per event |
|---|---|---|---|---|
| By quarter hour | 33.2 | 4.0 | 73 | 14 |
| By day in the advertiser's zone too | 19.3 | 3.7 | 62 | 9.8 |
| With each of the dashboard's usual filters | 13.9 | 3.6 | | 12.5 |

Reports by hour still read the base, which has about a row per event. Those by day or without a time key take 8.6 against 3.8.
The other tables take 37 bytes per event and 3.9 ms for the wide data set, against 17 and 2.2 for the built-in one: they have 10 types and 9 sums.

### Raw scans

| Change | Query | CPU ns per row before; after |
|---|---|---|
| Dictionaries are combined by their stored hashes, which spares reading most values | Top of 10 million URLs | 2,870; 830 |
| Only if the values rarely repeat | Two dimensions with few values | 32; 14 |
| A report that selects by a formula keeps plain sums instead of three limbs | Top publishers by a formula | 163; 94 |

These stores have 4M events in two dictionaries. With 8M events and more dictionaries the URLs took 8,900, which was not measured again.

## Wrong guesses

- **Formulas can be evaluated in doubles.** The property test found `revenue - cost - fee` losing all digits to cancellation. Integer parts are now exact.
- **A dimension of its own costs one dictionary.** The live dictionary held each value twice, as a tuple and as that tuple's one value. With the URLs it filled twice as fast as needed.
- **Every integer dimension is an id with a catalog name.** `names: true` added `line_item_name`, which collided with a declared dimension of that name.
- **ClickHouse's views need only the five sums.** `SummingMergeTree` deletes a row of zeros, so groups with only declared types vanished: 319 of 2,030 answers differed. The views now have a column that is never 0.

## Open

- A value that never repeats still passes through a dictionary: about 5 µs per event and replica for interning and conversion. A plain string column would avoid that.
- An order by a formula merges all groups, because no bound prunes them.
- Dashboards by hour and a declared dimension need a rollup of their own, which is hardly smaller than the base at the measured density.
- Declared tables have neither publisher nor placement, and serve one advertiser at a time.

## Dashboards on serving tables, over seven days

These preceded the [later changes to scans](slowest-scans.md).

| Dashboards of the largest advertiser on serving tables: one node's CPU ms | By a built-in dimension | By a declared one | Ratio |
|---|---|---|---|
| Mean; the target is 2 times | 3.6 | 13.9 | **Missed:** 3.9 |
| Median | 1.2 | 2.5 | 2.0 |
| Mean of those by hour | 2.5 | 34 | 14 |
