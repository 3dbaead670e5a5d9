# Folds of long distinct values ran out of direct memory

**Found by** an independent test of the core, run by a model.

**Symptom.** With a 256 MB heap and 350,000 distinct publishers of 930 bytes, all replicas stopped with `Cannot reserve ... direct buffer memory`, and again after most restarts.

**Cause.** A generation ended at a third of direct memory. But buffers grow by half, so an ended generation takes up to 1.5 times that limit until it is converted, and the next up to 2.5 times while it copies a buffer.

**Fix.** The default of `store_dictionary_size` is an eighth of the heap size, which is also its maximum. Both generations then take about half of direct memory at most.
Pausing folds during a conversion was rejected by reasoning: it delays fresh events for as long as a large generation takes to convert.

**Cost.** A day with many distinct values has up to 2.7 times as many generations, and is slower to query until it is sealed. Not measured.

**Test.** `DirectMemoryTest.foldsLongDistinctValues`.
