# A slow clock let a purge and a statement overlook a cut-off site

**Found by** an independent test of billing, run by a model. With a site cut off and one central clock set back by 2 minutes, a purge
deleted an acknowledged, unbilled backfill. The tester also saw, by reading, that the statement's gate had the same fault.

## Cause

Both waited until the sites' watermarks reached the coordinator's wall time. An old watermark meets a time that is older still.

## Fix

Both now ask the site nodes what they hold, and wait until the replicas contain that log position. `/v1/unbilled` refuses if a group has no
quorum, and a statement lists the site in `cut_off_sites`. The check on each pinned snapshot and the search for repeats use the same position.
Without `before`, `/v1/unbilled` no longer ends at the node's time either. Whether a watermark lies in the future is judged by its
replica's clock, so that a slow coordinator does not take every period for open.

The gate does not use the cluster's observation, which waits for every node, and so for a paused one's timeout.

## Cost

One round trip to each site for a statement. A coordinator that cannot reach a site lists it as cut off, even if another mirror can.

## Test

`DeletionGateTest` stops a site and puts its watermarks ahead of the clock. Its first version used 2 minutes and proved nothing, because replicas discard
a watermark that is over 5 s ahead of their own clock.
