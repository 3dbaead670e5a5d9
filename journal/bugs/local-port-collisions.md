# Local clusters that started together picked the same ports

**Found by** independent tests, run by a model: 4 of 7 simultaneous starts failed once.

**Cause.** `PortAllocator` released each port before the node bound it, seconds later.

**Fix.** The allocator binds the UDP port of the same number until its process exits. The kernel then arbitrates between processes and users,
and no lock file can be left behind. The ports of a stopped cluster are still free for others.

**Test.** `PortAllocatorTest`.
