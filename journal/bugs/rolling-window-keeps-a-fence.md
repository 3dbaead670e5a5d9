# Repeating a killed rolling window left statements blocked

**Found by** an independent test of the billing fixes, run by a model.

**Symptom.** `retention expire --keep-raw` was killed under its fence, and a site was down. Statements got `retention_changed`, which advises to run the command again. That failed, and changed nothing.

**Cause.** A failure removed the fence only if it came after the window had been computed.

**Fix.** Every failure of a rolling window removes it.

**Test.** `RetentionCommandTest.rollingWindowThatFailsBeforeItsExpiryRemovesAnEarlierFence`.
