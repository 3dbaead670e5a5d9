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
