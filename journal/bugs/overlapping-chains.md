# Two chains billed the same events

**Found by** a test of the documented limits, run by a model. A statement for all advertisers and one for a single advertiser both
billed March: 2,000 micros for 1,000. Only the field `overlaps` said so.

## Cause

The check for overlaps compared only statements with the same `advertiser`.

## Fix

| Option | Outcome |
|---|---|
| Refuse every overlap | Not chosen. One statement for one advertiser would stop the chain for all, with its adjustments, forever. |
| The first statement to reach a time bills it | Not chosen. An advertiser would move between two invoices with the order of the monthly requests. |
| An advertiser's own chain takes all times from its start | Chosen. It is what the manual had told users to do by hand. |

A statement's `bounds` already held a range for each advertiser, so the format is unchanged: a statement stores a shorter or empty range. The
vote on the ledger refuses any overlap that remains, which settles concurrent requests.

Where stored statements overlap, one kind keeps the adjustments. Always choosing the own chain was wrong for one that was abandoned: its
successor would repeat every adjustment that the other chain had billed since. So the chain that [counted the period last](stored-overlap-changes-owner.md) keeps them.

The model test found two faults in the first version. A replacement left an advertiser to an own chain that had already skipped those
times, so nobody billed them. And an own statement with an empty range took later times from a bound that only the other chain could still count.

## Cost

A statement reads the bounds of all statements of the other kind; a node keeps them in memory. An advertiser with a chain of its own
no longer appears in statements for all [while that chain continues](own-statement-removes-advertiser.md).

Stored chains with different bounds were [fixed later](overlaps-with-different-bounds.md).

## Tests

`ChainOwnershipTest`; `StatementTest`; `BillingModelTest`.
