# An expiry deleted a backfill that arrived while it ran

**Found by** an independent test of billing, run by a model. With a link latency of 250 ms, a backfill for a billed month was acknowledged
after `retention expire` had checked for unbilled amounts. The command exited with 0, and the chain billed 200 of 5,200 micros.

## Cause

The only check came before the sites had the ingest floor. A purge checked a second time, but had three related gaps:

- It did not wait for the sites to have `purging_advertisers`.
- A site acknowledged a request that it had parsed before that setting arrived. Only a change of the ingest floor failed such a request.
- Two commands could interleave, so that one removed the fence between the other's check and its deletion.

## Fix

The check is now a precondition of every topology version that a deletion publishes: of the fence, and of the deletion itself. The
second version follows only the one in which every site was seen to have the fence, so any concurrent change repeats the wait and the check.
Dates, the rolling window and purges share this code. A command that ends, however it ends, removes a fence that remains, also one of a killed
command. A site answers `retention_changed` if an advertiser became rejected during the request.

A shutdown hook that removes the fence was not built: the main thread could publish it again. The command says at its start how to continue.

## Cost

An expiry computes the unbilled amounts twice. With a cut-off site it now fails before its fence, where it used to wait behind it.
A request that is in progress at a site when a purge starts is repeated.

## Not covered

The check and the deletion are not atomic with the creation of statements. A new chain, or a replacement with an earlier end, that is created between
them is not protected by that run.

## Tests

`RetentionCommandTest` holds the fence back at the central nodes until a backfill is acknowledged. `DeletionGateTest` installs a purge's
fence in the middle of a request's body.
