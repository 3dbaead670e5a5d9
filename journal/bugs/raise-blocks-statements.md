# A raise of `max_lateness` blocked statements of closed periods

**Found by** an independent test of the [fix for raises](lateness-outside-the-fence.md), run by a model.

**Symptom.** After a raise from 24 h to 30 d, a repeated statement request got `not_closed`, though the sites rejected that period's live events.

**Cause.** `closed_before` applied the raised value at once.

**Fix.** For a watermark after the raise, it stays constant until the new value reaches it, as the sites' limit does.

**Limit.** An earlier watermark, as of a site that is cut off, still uses the raised value, because the settings record only the last change.

**Test.** `CompletenessTest.raisedMaxLatenessLeavesPeriodsClosed`. Its variant for earlier watermarks is expected to fail.
