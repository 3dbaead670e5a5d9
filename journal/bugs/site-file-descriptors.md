# A site node without free file descriptors exited

**Found by** an independent test of resource limits, run by a model.

**Cause.** Any failed read started a repair, which opened the file again, failed, and halted the node. Two further paths halted it: the
directory's sync after a new or deleted file needs a descriptor, and that failure was taken for a failed fsync. So was the outage monitor's read.

**Fix.** A failure to open an existing file is neither corruption nor a failed fsync. The read or append fails and can be repeated.
A real corruption whose repair meets the same shortage still halts the node.

**Test.** `RecoveryTest.survivesALackOfFileDescriptorsAtAnyOperation`.
