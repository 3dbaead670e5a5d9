# `reclaim` skipped its coverage check after an empty listing

**Found by** reading.

**Symptom.** If one listing of the manifests was wrongly empty, `reclaim` deleted the earlier lineages' chunks although the new backups lacked some of their batches.

**Cause.** The required batches came from one listing, and the new backups from another.

**Fix.** An empty first listing is an error.

**Failed attempt.** Taking the new backups from the first listing lets them expire before they are read. Together with one listing less in the pruner, it also changed the seeded histories of `OwnershipTest`, which then had too few deletions after a reclaim.

**Test.** `OwnershipTest.reclaimFailsIfOnlyItsFirstListingIsEmpty`.
