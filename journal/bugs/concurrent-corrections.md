# Concurrent corrections overwrote each other

**Found by** an independent test of topology changes and corrections, run by a model.

**Symptom.** One `correct reprice` set the costs of 2,000 events while another set their revenues. Both exited with 0, and the cost was 235,400 instead of 600,000.

**Cause.** A correction is a read followed by a write of the next revision. Both commands sent revision 1, one body of each event won, and neither
command looked. `void`, `void-file`, `void-repeats`, `void-late` and `load --replace` shared the mistake: a void wins its own revision, but loses to a second concurrent correction.

**Fix.** `CorrectionWriter` reads all bodies of the corrected events after they are acknowledged, at a log position that covers all sites. If another body has
the same revision, it merges the changed fields and saves the result as a further revision. A command whose field keeps another value exits with 1.

| Option | Outcome |
|---|---|
| The loser alone checks and retries | Not built. The body that is acknowledged last can win, by being void or by its site's clock, after the other command has checked and exited. |
| A lock on the central nodes | Not built. It needs a lease, which a paused command outlives, and it serializes unrelated corrections. |
| Whoever sees both bodies merges them | Chosen. The command that is acknowledged last always sees both. |

**Cost.** One more lookup of every corrected event, and a temporary file with two bodies for each. A site that is cut off between the write and the lookup makes the
command exit with 1. A sender that does not read back, such as a killed command, can still displace a body of its revision.

**Tests.** `CorrectionIT` saves a second correction between a command's read and its write: `concurrentCorrectionsOfDifferentFieldsBothTakeEffect`,
`voidTakesEffectAfterTwoConcurrentCorrections` and `correctionFailsIfAConcurrentOneSetsTheSameField`.
