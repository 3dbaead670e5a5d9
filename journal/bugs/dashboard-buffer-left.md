# The operations page overstated a site's buffer

**Found by** an independent test of the dashboard in a browser, run by a model.

**Symptom.** With two site nodes down, "Buffer left" was 24 h. For a site that was cut off with old unreleased batches, it still showed time
after the site had begun to refuse writes. Behind a slow link, the nodes were "unreachable".

**Cause.** The page ignored refusals, and an idle node does not report `no_quorum` itself. It counted an unreachable site's outage from its watermark,
which advances without releases. A status has a timeout of 3 s, and a mirror's request one of 10 s.

**Fix.** The buffer is "none" while every node that answers refuses writes or reaches no peer. Each mirror remembers a lower bound of each group's deadline:
the last release, or the last inventory without unreleased batches, plus `max_outage`, or an extension. Its status has that bound and the nodes that answer it.
A node that answers only the mirror is "slow".

**Not chosen.** Serving a node's previous status would also feed it to `status --safe-to-stop`.

**Cost.** No further message. The bound is in memory, so the buffer is "unknown" if the mirrors that knew it restart during the outage.

**Tests.** `OutageDeadlineTest`, and `operations.spec.ts`.
