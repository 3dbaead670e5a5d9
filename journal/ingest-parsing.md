# Parsing request bodies

Every event is parsed once, at its site. The aim was 1 µs of CPU per NDJSON event for parsing and
encoding. Jackson gave about 2.2 µs. Fory's reader then cut that by 46% (last section), which is close to
the aim but does not meet it on a busy machine.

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
| Jackson 2.23 on characters, with predicted keys | 1,116 to 1,137 | Chosen at first |
| Jackson 2.23 on bytes | 1,344 to 1,357 | Slower, although it skips the separate decoding pass |
| Jackson 3.3 with `nextNameMatch` | 1,153 to 1,157 | No gain |
| fastjson2 2.0.66 | 1,072 to 1,094 | Includes number conversion, but accepts `{"a":1 "b":2}`, and `1.9` or `true` as an integer |

The whole path, interleaved request by request in one process, five passes:

| Option | ns/event | Gain by itself |
|---|---|---|
| Jackson | 2,290 to 2,591 | |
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

## Replacing Jackson

At 1M events/s, parsing and encoding took 42% of the busiest site node's CPU: Jackson and value conversion 22%,
decoding to characters 4%, tuple lookups 10%. Apache Fory's JSON reader works on bytes, eight at a time, and
validates a string without building it, so a string without escapes is copied from the input as it is.
simdjson-java was not timed: it offers only Strings, and needs the Vector API, which disables the start-up cache.

Variants ran interleaved request by request in one process, with 5,000 events of 429 bytes a request. Each row is the
median of nine passes of one run; the machine's speed drifts between rows.

| Change | Before, ns/event | After | Gain by itself |
|---|---|---|---|
| Fory's reader | 2,556 | 1,714 | 33% |
| Tuples queued, then hashed and looked up in bulk | 1,714 | 1,609 | 6% |
| A quarter-full tuple table instead of a half-full one | 1,609 | 1,616 | None |
| Copies of constant size (`options/branch-free-tuples.patch`) | 1,282 | 1,313 | None |
| Masked hashing and comparison without length branches (same patch) | 1,313 | 1,362 | None |
| The record points into the input instead of copying strings | 1,277 | 1,189 | 7% |
| Tuples are written straight into the queue | 1,189 | 1,133 | 5% |
| All that were kept, NDJSON | 2,106 | 1,133 | 46% |
| The first two, a JSON array | 2,644 | 1,352 | 49% |

The profile blamed `Arrays.equals` and the hash, so mispredicted length branches were the first guess. It was wrong.

Fory's JSON module is only six months old, so `JsonConformanceTest` compares it with Jackson on 20,000 mutated lines. It
found no difference. Jackson keeps two small jobs. It unescapes strings, because Fory builds Strings through the JDK's
internals. And it finds the end of an array element with invalid text or an inexact integer, after which Fory cannot
resume. Lines are now found first and parsed one by one, so the runs described above are gone.

## What remains

Removing stages one by one divided 906 ns into 477 for tokens and validation, 146 for ids and tuples, 175 for the four
dictionaries and 108 for LZ4. The same code takes up to 1,700 ns while the machine is busy.

| Option, left out | Before, ns/event | After |
|---|---|---|
| Line ends and backslashes found with the Vector API, and a key matched with its colon (`options/vector-line-search.patch`, on 79338d8) | 1,562; 932; 938 | 1,540; 906; 925 |
| One Fory reader for a whole request instead of one per line (`options/shared-json-reader.patch`, on f8aaf4e) | 946; 1,672; 1,680 | 948; 1,613; 1,655 |
| Short strings copied as one word, the type matched as bytes, and the batch size checked every 16 rows | 848 | 859 |

The profile had charged the two searches with 12%, and a count of instructions agreed. A first trial of the shared reader
showed 8%, which three later ones did not repeat. None of the options pays for its code.
