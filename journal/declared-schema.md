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
| Client batches | Only built-in fields; others go as NDJSON | Numbers in a client's batch cannot show that they mean this cluster's fields |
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

## Wrong guesses

- **Formulas can be evaluated in doubles.** The property test found `revenue - cost - fee` losing all digits to cancellation. Integer parts are now exact.
- **A dimension of its own costs one dictionary.** The live dictionary held each value twice, as a tuple and as that tuple's one value. With the URLs it filled twice as fast as needed.
- **Every integer dimension is an id with a catalog name.** `names: true` added `line_item_name`, which collided with a declared dimension of that name.

## Open

- A grouping by a declared dimension looks each value up in the other dictionaries of the query, because the union dictionary translates only built-in groups.
  That is 8,900 ns per row for 10 million values, against ClickHouse's 910 on a quarter as many rows.
- A value that never repeats still passes through a dictionary. A plain string column would avoid that.
- An order by a formula merges all groups and computes in `BigInteger`.
- The history check declares a dimension and an amount, but no type. The simulation declares all three.
