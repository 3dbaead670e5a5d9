# A void that is opened during an expiry can keep expired days

**Found by** `bin/simulate --billing`, seed 18 at 3ffa2db8d. It is open.

**Symptom.** An open void was confirmed a second after an expiry had trimmed the others, and still selected the expired day. No amount is wrong: by the code, a statement that bills such a day gets `unvoided_events`
until `adrollup correct void-late --skip-expired` runs.

**Cause.** `OpenVoids.addVoid` checks the ingest floor once, in its node's topology, and may then wait for the metadata log's quorum during the whole expiry.

**Fix, not applied.** [The patch](../options/void-during-an-expiry.patch) checks the floor of the snapshot, and makes the commit conditional on the topology, like a statement's. The seed passes with it. No other test has run with it.
