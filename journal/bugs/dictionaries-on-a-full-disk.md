# A start on a full disk held old dictionaries outside every limit (partly fixed)

**Found by** reading; the manual admitted it.

**Symptom.** A store with more than two dictionary logs, as 0.1.0 wrote them, converts the older ones at its start. On a full disk they stayed in native memory that no limit covered.

**Cause.** A log can be read only by loading it, and the form that can be mapped needs disk space.

**Fix.** Each such log is converted into direct memory instead, where it has the size of its future file, and counts toward the JVM's limit. Release 0.1.0 held
all of them uncompressed within that same limit.

**Open.** That memory still grows with the number of logs. A log has no index, and there is no room for one. Leaving the days closed would refuse valid reports.

**Failed attempt.** Old logs were loaded on demand, into a cache of the two most recently used. The expected failure then passed, but readers of three logs evict one another.
Reading 300 blocks in turn from three logs of 38 MB caused 300 loads and took 128 s on a busy machine, against 21 ms from compressed memory.
After any purge, the periodic search for purged advertisers would also load every log on the event loop, which must not block. The change was removed.

**Cost.** Two further conversions of each such log, in that start only. A store that is also given a much smaller heap than under 0.1.0 can exhaust direct memory until its disk has space.

**Test.** `ImmutableDictionaryTest.startOnAFullDiskCompressesAllButTheNewestLogs`. `startOnAFullDiskLoadsOnlyTheNewestLogs` is expected to fail.
