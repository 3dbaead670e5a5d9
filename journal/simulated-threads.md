# Billing in the simulator

## Problem

Billing, reconciliation and backups block, start threads and sleep, so they ran only in tests with real sockets and clocks, under scripted faults.

## Options

| Option | Result |
|---|---|
| Rewrite them as futures on the event loop | Not tried. It is about 15,000 lines, and would read worse. |
| Platform threads that pass one token | Every latch, lock, future and executor would need a simulated version. |
| Virtual threads whose scheduler is the simulated process | Chosen. All untimed waits of the JDK work unchanged, so only thread creation and timed waits go through `Threads`. |

The JDK's constructor for a custom scheduler is not public, so the simulator opens `java.lang`. Production code uses no reflection.

## What went wrong

- A thread that blocks on a monitor is resumed by a thread of the JDK. With several seeds in one JVM, libraries' monitors and locks are contended between simulations, which
  made the order depend on real time. The scheduler now waits for such a thread without advancing the simulation. The two monitors that the product held across a request became fair locks.
- The first 12 seeds found one defect: a statement or deletion check that an expiry overtook got 400 `data_expired`, although the request was valid. It now gets 503 `retention_changed`.

## The deletion protocol

Only the operator's key signs a topology, so that no node can delete data. The server therefore cannot run a deletion by itself. What moved is the decision: `DeletionGate` checks the fence and the
unbilled amounts of every version that deletes, whoever sends it. The command signs the steps, and keeps an early check that spares senders a needless fence.
