# Topology changes

**Problem.** Data needs no consensus, but two different topologies with one version number would
split the cluster for good, since nodes compare only numbers.

## Choosing a version

- *First write wins on two of three nodes.* With one node down, two operators can take one node
  each, and neither can ever finish. Rejected.
- *A site group as the voters.* Then that site could not be declared lost. Rejected.
- *Single-decree Paxos among the first shard's replicas.* Chosen.

Paxos assumes disks that remember, and ours may come back empty. A started voter therefore merges
both peers' state first. That is not enough: A accepts, loses its disk and merges B's state, and
only then does B accept. The proposer counts two votes, of which one no longer exists. So the
proposer repeats the accept request and counts only voters that answer all three requests from one
process. The cost is one more round trip, and a manual `--skip-vote` when one voter is dead and
another has restarted.

## Changes as functions of an observation

A stored plan with a step counter needs its own recovery. Instead each change maps the observed
cluster to its next step. The simulator exploits this: every step starts afresh on a random node.
The one exception is a replacement, because a dead node and a replacement that has not started look
alike; the command keeps a marker file.

## Two holes in the first design

Removing a drained group also removes its watermark. A replica that was paused during the drain
would then answer as complete without the group's last batches. The topology now keeps each retired
group's final coverage, and a replica refuses queries until it holds that. For the same reason, a
query must judge completeness by the topology under which it pinned its snapshots.

Adding a group in one version makes its site `partial` until someone has started the machines.
Hence the `provisioning` state, which answers ignore.

## A chosen version that no node had

Simulator seeds 1272 and 2447 never finished a change. In both, the node that published a version lost its disk
within 200 ms, before any other node had fetched the version. The votes survived, but the operator refused to plan
from an older version than its own, so nobody started another round. The real command had the same fault, and would
have failed forever. It now publishes its stored version again, which the voters must choose again.

Having voters finish an open round by themselves was rejected: a command that reported a failure would then take
effect later, with no operator present.

Seeds 5563 and 6418 of the next 8,000 were the simulator's fault. It ended a link cut only for the central nodes of
the current topology. Nodes that a cancelled split had removed, and a repeated one added again, stayed cut off.
