# Parsing request bodies

Every event is parsed once, at its site. The aim was 1 µs of CPU per NDJSON event for parsing and
encoding. The result is about 2.2 µs, so the aim is not met.

All figures are thread CPU time on a shared 2-core EPYC machine at load averages of 3 to 30, with
100,000 generated events of 392 bytes (16 fields, UUID ids, 63-bit numeric ids, Zipf dimensions, a 30%
advertiser), 2,000 a request. Separate runs of one build differ by up to 25%. Nothing here has been
repeated on a quiet machine.

## Roofline (estimates)

| Stage | Bound | Estimate | Measured |
|---|---|---|---|
| Tokenize | 32 tokens of about 25 cycles at 3.5 GHz; memory bandwidth would allow 40 ns | 230 ns | 1,120 ns |
| Convert values, pack the id, 4 dictionary lookups | One hash and one branch miss a lookup | 250 ns | About 900 ns, by subtraction |
| Columns and LZ4 | 74 bytes at 700 MB/s | 120 ns | 210 ns |

## Options

Tokenizing alone, interleaved in one process:

| Library | ns/event | Note |
|---|---|---|
| Jackson 2.23 on characters, with predicted keys | 1,116 to 1,137 | Chosen |
| Jackson 2.23 on bytes | 1,344 to 1,357 | Slower, although it skips the separate decoding pass |
| Jackson 3.3 with `nextNameMatch` | 1,153 to 1,157 | No gain |
| fastjson2 2.0.66 | 1,072 to 1,094 | Includes number conversion, but accepts `{"a":1 "b":2}`, and `1.9` or `true` as an integer |

The whole path, interleaved request by request in one process, five passes:

| Option | ns/event | Gain by itself |
|---|---|---|
| Jackson (chosen) | 2,290 to 2,591 | |
| An ASCII copy of the buffer, and eight digits per step (`options/ingest-ascii-copy.patch`, on 8d44648) | 2,215 to 2,540 | -3 to 3%; the profile had suggested 11% |
| A byte scanner for flat ASCII lines in front of Jackson (`options/ndjson-byte-scanner.patch`, on 1f2552b) | 1,439 to 1,612 | 37% |

The scanner agreed with Jackson on 60,000 mutated lines. It was not chosen because it is a second JSON
parser to keep correct, on the path that invoices depend on. It is the only measured way to a large gain.

## Correctness decisions

- One Jackson parser reads a run of lines, and its position shows that each object had its own line.
  After any irregularity that line is parsed alone, so a truncated line cannot consume the next.
- The decoder replaces invalid bytes with a lone surrogate, which the validator rejects. That gives
  per-line encoding errors in all three formats from one library call.
- Of 71 resaved variants of a real CSV file, one was silently misread: a space after each comma ended
  up in every string. The separator is now `", "` when the header and the first row both use it.
