# A slow upload saved live events into a closed period

**Found by** an independent test of the core, run by a model. Reproduced on 0.2.0 by advancing all clocks 30 minutes during an upload: a report with
`require_closed` was answered, and the upload then saved an event in its range.

**Cause.** Lateness was judged by the time at which the headers arrived. A body of 32 MiB may take 34 minutes, and periods close 10 minutes after their events become too late.

**Fix.** The clock is read when the body has arrived. After parsing, a request whose oldest live event is over 5 further minutes too late gets a 503.

**Failed attempts.** None. That last check alone was rejected by reasoning: a sender on a slow link could be refused on every retry.

**Cost.** An event that becomes too late during its upload is rejected.

**Test.** `SlowUploadTest`.
