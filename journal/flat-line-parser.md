# A fast path for flat NDJSON lines

**Problem.** Parsing and encoding were half of a site's CPU time at the highest load, and site machines limited that load
([full-size runs](full-size-runs.md)). The general reader searched each line for its end and for backslashes, and then dispatched on every token.

## Design

`FlatLineParser` makes one pass. Each key predicts its successor and remembers the text before its value, so the usual order costs one comparison
a key, and any order, spacing or optional field is learned at its first line. Strings are searched, and integers converted,
eight bytes at a time in 64-bit words, so it needs neither AVX-512 nor the Vector API.

It only tokenizes. Values go through the same `EventRecord` setters as every other format, so fields that are declared at run time need nothing of their own.
It never rejects a line: an escape, a fraction, a nested value or any error goes to the general parser, with a backoff for inputs that are never flat.

`FlatLineParserTest` compares the two parsers' events and errors on mutated lines. A run of 3,000 bodies, about 600,000 lines, found no difference.

## Measurements

Thread CPU ns per event to parse, encode and check. The versions ran interleaved in one process, and each cell is the median of 40 passes.
The machine was overloaded, so only the figures of one row are comparable. The fast path still had the vectors described below.

| Input | Before | With the fast path | And with declared fields in the record |
|---|---|---|---|
| 5,000 events a request | 1,698 | 1,227 | 1,280 |
| The same with page URLs | 1,930 | 1,481 | 1,493 |
| The same with an escape in every line | 1,942 | 1,912 | 1,993 |
| 300 events | 1,507 | 1,139 | 1,192 |
| 100 events, in a shared batch | 2,294 | 1,863 | 1,910 |
| One event, in a batch of its own | 32,672 | 32,058 | 32,255 |
| A columnar batch, which is unchanged | 426 | 420 | 427 |

One quieter run added the changes one by one. Differences of 3% are within its noise.

| Change | ns | Kept |
|---|---|---|
| Before | 1,291 | |
| The fast path, with words | 985 | Yes |
| Strings searched with 256-bit vectors (`options/vector-string-scanner.patch`); later runs showed 1%, and 0 to 6% for page URLs | 970 | No |
| Tuples hashed, compared and copied in masked blocks of 32 bytes (`options/block-tuple-dictionary.patch`) | 938 | No |
| Short strings copied as four words (same patch) | 977 | No |
| Ids packed eight digits at a time | 945 | Yes |

## What stands in the way

The roofline is about 150 ns. Of what remains, tokenizing is 31%, building and looking up four tuples 35%, LZ4 11%, the other encoding 4%,
and the check by decoding 9%. Removing mispredicted branches gained nothing again, which suggests that the count of instructions sets the time.

Only skipping fields would lower that count. A prototype looked the raw text of a whole dimension group up in tables that outlive a request. It took 530 ns with
encoding where the old parser took 1,186, which is about 0.2 µs below this design once the check and the buffer's copy are added. It was not built: it needs 100 MB of tables and
codes that bypass the batch builder, and page URLs made it 2.6 times slower than the old parser. Tables that last for one batch would hit only for the two small groups, and save an estimated 13%.
