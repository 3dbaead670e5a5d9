# The batch format

A batch is encoded once at a site, stored three times, sent over the WAN, split, and decoded by three
replicas. Decoding therefore matters more than encoding.

Dimensions are four tuple dictionaries instead of twelve, ids in UUID or hexadecimal form are packed to
binary, and integers are byte planes above a minimum. These three choices were reasoned, not measured
against alternatives. The identity hash is recomputed instead of being sent: 8 to 14 ns against 8
incompressible bytes.

`IngestPathBenchmark`, with the data and the noisy machine of [ingest-parsing.md](ingest-parsing.md):

| Compression | Bytes/event | Encode, ns | Decode, ns |
|---|---|---|---|
| None | 74 | 35 | 69 |
| LZ4 (chosen at sites) | 56 | 210 | 71 |
| Zstandard level 1 | 51 | 358 | 184 |

Random ids limit any compressor. Zstandard saves 5 more bytes for 260 ns. LZ4 saves 18 bytes on every
disk and link for 175 ns; whether it also saves CPU overall has not been measured.

| Stage | Roofline (estimate) | Measured |
|---|---|---|
| Encode without compression | Three copies and a checksum of 74 bytes at 10 GB/s: 30 ns | 35 ns |
| Decode without compression | Zero and fill about 120 bytes, check ids and tuples: 35 ns | 69 ns |
| Split | 11 gathers and about 4 short copies a row: 50 ns | 220 ns into 2, 156 ns into 16 |

Splitting renumbers tuples through an array, without hashing. It has the most headroom. The two-way
split ran first, so its figure may include compilation.
