# Lowering `max_lateness` closed periods that still got events

**Found by** an independent test of the core, run by a model.

**Symptom.** After `topology set max_lateness=24h` during a cut, a `require_closed` report gave 100 events, and 150 after the link had healed.

**Cause.** `closed_before` subtracted the newest value from a watermark after which the site had accepted events under the old one.

**Fix.** The version that lowers the value also records the previous one. Once every site group has it, a second version records that time, plus 10 minutes for clocks. Earlier watermarks
use the previous value, in `closed_before` and for expiry. If a site is unreachable, the command says that it must be repeated.

**Cost.** A lower value closes periods 10 minutes later. [lateness-outside-the-fence.md](lateness-outside-the-fence.md) has the cases that this fix missed.

**Tests.** `LatenessFenceTest`; `CompletenessTest.loweredMaxLatenessDoesNotApplyToEarlierWatermarks`.
