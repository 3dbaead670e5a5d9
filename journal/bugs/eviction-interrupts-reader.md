# Evicting a mapping interrupted its readers

**Found by** an independent test of the core, run by a model.

**Symptom.** With more files than `store_mapped_files`, reads of intact files failed with `ClosedByInterruptException`.

**Cause.** When a mapping is closed during a read, the JVM aborts the read with an asynchronous exception, and also sets the thread's interrupt status. In an experiment, 5,000 closings
caused 200 interrupts. The reader mapped the file again, and the interrupt closed that channel, or whichever the thread used next. The check of a sealed day took such an I/O error
for wrong contents.

**Fix.** `ByteSource` clears an interrupt that arrives during an aborted read. Mapping a file ignores interrupts, and keeps the status. An I/O error while a sealed day is checked is no longer a verdict on it.

**Cost.** A real interrupt that arrives within the same aborted read is lost.

**Test.** `ByteSourceTest`.
