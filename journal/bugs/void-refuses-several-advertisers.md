# `correct void` refused several advertisers

**Found by** an independent test of billing, run by a model.

**Symptom.** `correct void --advertiser 7,8` passed `--dry-run`, and otherwise failed with 400.

**Cause.** Raw events take a list of advertisers, but an open void takes one.

**Fix.** The command turns the list into a filter on `advertiser`, also in a dry run. A list in the stored void would be unreadable for nodes of 0.2.0.

**Test.** `CorrectionIT.voidSelectsSeveralAdvertisers`.
