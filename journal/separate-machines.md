# Six sites on separate machines

## Questions that one machine cannot answer

1. **Lanes on a long, narrow link.** The local link proxy ends each TCP connection, never drops a packet and
   resumes at once after a cut. Do fresh events stay within 5 s over real TCP, with its slow start and its
   retransmission backoff?
2. **Power loss of single disks.** On one machine, all nodes lose their unsynced writes together. Do the promises
   hold when one node, one site or one shard loses them and the others go on?
3. **Destroyed machines.** A killed local process resets its connections. A destroyed machine is silent. Do reports
   and acknowledgements go on, and does `topology replace` work with configurations that must be copied?
4. **A wide fan-out.** What is the report p99 over 16 shards whose nodes do not share a run queue?
5. **Deployment.** Does a cluster that `deploy/install-cluster` made from a list of hosts work?

Question 4 needs 48 central nodes, and the others six sites of three. That is production's shape, 66 nodes. None
of them needs large machines, so each node gets 2 cores.

## Answers

`docs/separate-machines.md` has the setup and the figures. Two runs took 97 core-hours, a third of them
for other measurements on further machines. Questions 2, 3 and 5 showed no fault, although SSH and systemd could not be
used. The other two each found one.

### A healed link collapsed

After a 20 s cut of the narrow link, fresh events took up to 47 s, and the backlog needed about 155 s instead of 35.
A site node had connections from some 35 central nodes, most of which had seen half of their bytes retransmitted.

Every replica listed itself as its last mirror candidate, and probed all candidates while a site was unreachable. So
all 48 nodes polled the site, and connected when the link returned. A node that connected before the shared
candidates became its own mirror and fetched everything, which kept the others from connecting. With two shards and
a proxy that drops nothing, this had never shown.

| Change | Reason |
|---|---|
| Only the first three live candidates poll | The cause above |
| While fresh batches are late, the backlog gets a tenth of their bytes | Its minimum had been one batch per round trip and mirror, which three stripes would raise above the link's spare bandwidth |
| Fresh batches become backlog after 10 s, not 3 s | A batch that was 3 s late moved to the lane that was being throttled |
| A site node may be three round trips late before its fetches are repeated | One retransmission timeout made it look paused |

They were measured only together, and with striped mirrors, which had been added meanwhile. The backlog then
drained in 47 s, and mirrors other than the assigned ones fetched 0.4 MB.

The first change left a site unmirrored if only its three candidates were cut off from it. So after 15 s the nodes of one
shard at a time poll too. Such a node must be the best for ten probe rounds instead of two, so that it does not win a race
when a cut ends. This was tested in simulation only.

The first 11 s still miss the 5 s target. By estimate, reconnecting takes 3 to 4 s on that link: a SYN retry, and two
TLS handshakes in a row, for inventories and then for batches. The events of those seconds need 6 s of the spare
bandwidth. Opening all lanes' connections together would save about 1 s; it was not tried.

### One cold replica slowed a third of all queries

Each restart of a central node raised report p99 from 0.2 s to 2.6 s, for up to 20 s. A query visits every shard, and
a large task is not hedged. `replica-repair.md` has the warm-up that followed. It shortened the period to 10 s, but
left a peak of 2.4 s, whose cause is not known.
