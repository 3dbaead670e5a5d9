# `load` skipped a dangling link

**Found by** an independent test of the clients, run by a model.

**Symptom.** A directory had a link to a file on an unmounted share. `load` did not mention it, and exited with 0.

**Cause.** The listing kept only regular files.

**Fix.** Such a link stops the command before anything is sent, like a missing path. Names that start with `.` or `_` are still skipped.

**Test.** `InputOptionsTest.refusesADirectoryWithADanglingLink`.
