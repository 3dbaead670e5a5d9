# Two groups of a top-N report could be taken for one

**Found by** reading; two documents contradicted each other.

**Symptom.** Two publisher names with equal fingerprints were constructed in seconds. A top-N merge added their sums, and omitted the leading one.

**Cause.** Merges matched groups by a 94-bit [fingerprint](../shard-merge.md#fingerprints) with public seeds. Eight chosen bytes make komihash ignore the next seven, which leaves a birthday search on 30 bits.

**First attempt.** A secret seed stopped constructed collisions, but left those by chance: 3 in 10^11 for a billion groups. Any substitute shorter than the keys has some.

**Fix.** Shards send the keys. So that long ones fit a round's memory, a merge of text keys first fetches about 1,000 groups, and sizes its ranges by them.

**Cost.** Reports that merge all groups to keep a few are slower. `EngineBenchmark` with three shards, on three cores of a saturated machine, two runs each:

| Report | Fingerprints | Keys |
|---|---|---|
| `top_by_cpm` | 287 to 304 ms | 529 to 613 ms |
| `bottom_all_dimensions` | 261 to 289 ms | 302 to 305 ms |

On real nodes with heaps of 256 MB, the top 5 of 120,000 keys of 1 KB took 2.0 to 2.7 s instead of 0.4 to 0.6 s. The ad hoc mix was not measured again.

**Tests.** `FingerprintCollisionTest`.
