# Statement chains

## Problem

Release 0.1.0 returned 200 for two different successors of one statement, billed a Tokyo advertiser's click of 1 December in
November, and let a refund for October cancel a charge for November. A purge removed an unbilled month without a trace, and the
expiry of a chain's first period ended the chain.

## One successor

Documents merge without a leader, so they cannot refuse a second successor. Options, none of them timed:

| Option | Result |
|---|---|
| Write, list, and withdraw on seeing a competitor | A coordinator that dies in between leaves a claim that nobody can safely remove. |
| Keep chain ends in the topology | Only the operator can sign a topology. |
| One Paxos sequence for each `advertiser` | Up to 3,000 acceptor states to copy at each start. |
| One sequence for all statements (chosen) | One small acceptor state. Unrelated statements compete for a sequence number, but the loser repeats only the overlap check. |

The topology's Paxos moved to `transport.paxos` and now votes on JSON values; its state file is unchanged. A round used to wait 2 s for
a paused acceptor, and now waits 100 ms after a quorum.

The acceptors change with splits and replacements. The topology's votes are safe because each is on the very change that ends its
acceptors' term; the ledger's are not. Copying votes to a split's children fails, since the parent can be removed a second after they become
active. So the topology version is a fence:

- An entry's document has the topology version of its vote as its version, so a later vote's result wins on every node.
- An append succeeds only if, after the document is on two disks, all central nodes but one still have that topology version.
- Under a new version a coordinator lists the documents twice. The first listing spreads the topology, after which no older append can
  succeed. The second sees all that did.
- The last entry is voted on again under a new version before anything depends on it.

`LedgerAgreementTest` runs the vote under seeded power cuts, lost disks and network faults. The fence and the document store block
threads, so they are not in the simulator. `BillingIT` races six requests on real processes. No test runs a split during a vote.

## Bounds

A statement stores each catalog advertiser's instants, and one default for the rest. Recomputing a start from the date would
skip or repeat hours after any change of zone or zone rules. The cost is one query for each distinct range of each retained period,
where 0.1.0 needed one for the whole chain. Grouping one query by quarter hour instead would return about 2,900 rows a campaign and month.

## Adjustments of format version 1

They are sums over all earlier periods, and the parts were never stored. Netting such campaigns forever would keep the old fault for
every long-running campaign. The first successor instead divides them once, and stores the division.

## Purge and expiry

Freezing an advertiser's totals at a purge would keep data that the operator asked to delete, and would bill an open period without
reconciliation. The command refuses instead while amounts are unbilled, and statements say what they no longer cover.
