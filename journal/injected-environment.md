# One injected environment

## Problem

The replication protocol is our own, so it has to run under a seeded simulator. A simulator is only evidence if it runs
the production code.

## Options

| Option | Outcome |
|---|---|
| Blocking code on virtual threads with a custom scheduler | Not built. It reads best, but Java 25 has no public API for that scheduler. |
| A separate model of the protocol | Not built. It cannot find a missing fsync or a race in the real code. |
| One event loop per node, futures, and worker pools behind `NodeEnvironment` | Chosen for the log, mirror, store, replica and coordinator. |

The loop handles batches, not events, so one thread is enough: it had 7% of a central node's CPU samples at 1.5M
events/s. Message bodies are JSON beside a binary payload, for the same reason.

The simulator runs a worker task whole, so it does not find data races between workers. HTTP handlers, documents and
reconciliation are blocking code outside it, and are tested on real nodes.
