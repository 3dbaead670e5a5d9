# A start on a full disk held old dictionaries outside every limit (partly fixed)

**Found by** reading; the manual admitted it.

**Symptom.** A store with more than two dictionary logs, as 0.1.0 wrote them, converts the older ones at its start. On a full disk they stayed in native memory that no limit covered.

**Cause.** A log can be read only by loading it, and the form that can be mapped needs disk space.

**Fix.** Each such log is converted into direct memory instead, where it has the size of its future file, and counts toward the JVM's limit. Release 0.1.0 held
all of them uncompressed within that same limit.

**Open.** That memory still grows with the number of logs. A log has no index, and there is no room for one. Loading logs on demand, which was not built, would bound it but reload them throughout a report
that spans several, and leaving the days closed would refuse it.

**Cost.** Two further conversions of each such log, in that start only. A store that is also given a much smaller heap than under 0.1.0 can exhaust direct memory until its disk has space.

**Test.** `ImmutableDictionaryTest.startOnAFullDiskCompressesAllButTheNewestLogs`. `startOnAFullDiskLoadsOnlyTheNewestLogs` is expected to fail.
