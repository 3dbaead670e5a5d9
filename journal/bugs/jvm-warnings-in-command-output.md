# A warning of the JVM became part of a command's output

**Found by** a rerun of the reproductions, in several process namespaces that shared `/tmp`, as containers can.

**Symptom.** `token create` printed a warning about a locked performance file before the token, on standard output, and exited with 0. An export to standard output would have had it too.

**Cause.** The JVM logs its warnings to standard output by default.

**Fix.** `jvm.options` sends them to standard error.

**Test.** `LauncherTest.jvmWarningsStayOutOfStandardOutput`.
