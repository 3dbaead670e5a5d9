package com.caravel.adrollup.benchmarks.fullsize.machine;

import com.caravel.adrollup.benchmarks.fullsize.plan.EventStream;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.workload.NdjsonBuffer;

/**
 * Sends every hundredth batch of a bulk stream to this machine's site, as a sender does that fails
 * over between sites. The batches' owners send them too, so the expected totals do not change.
 */
record CopySender(MachineContext context, EventStream stream) {
  private static final int BATCH_STEP = 100;

  /** Returns once all copies are acknowledged, or the run has ended. */
  void sendCopies() throws InterruptedException {
    EventPoster poster = new EventPoster(context, Bundle.Token.BULK);
    NdjsonBuffer body = new NdjsonBuffer();
    Schedule.sleepUntil(stream.startMs());
    for (long index = 0; index < stream.delivery().getBatchCount(); index += BATCH_STEP) {
      body.clear();
      stream.delivery().appendBatch(index, body);
      if (!poster.postEvents(body.getLength(), body::writeTo)) {
        return;
      }
    }
  }
}
