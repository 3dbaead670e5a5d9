package com.caravel.adrollup.server.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.transport.Clock;
import org.junit.jupiter.api.Test;

class IngestAdmissionTest {
  private final IngestAdmission admission = new IngestAdmission(Clock.SYSTEM, 100);

  @Test
  void reservesReceivedBytesAndLetsTheOldestRequestFinish() {
    try (IngestAdmission.Permit oldest = admission.admitRequest(500, 1_000);
        IngestAdmission.Permit newer = admission.admitRequest(90, 1_000)) {
      oldest.reserveBytes(50);
      newer.reserveBytes(50);
      assertThatThrownBy(() -> newer.reserveBytes(1)).hasMessageContaining("buffers 100 bytes");
      assertThatThrownBy(() -> admission.admitRequest(1, 1_000))
          .isInstanceOf(ServiceException.class);
      oldest.reserveBytes(450);
    }
    assertThat(admission.getReservedBytes()).isZero();
  }

  @Test
  void refusesWhileTheParserQueueIsDelayed() throws Exception {
    try (IngestAdmission.Permit queued = admission.admitRequest(1, 5)) {
      queued.enterQueue();
      TestCluster.waitUntil(() -> admission.getQueueDelayMs() > 5);
      assertThatThrownBy(() -> admission.admitRequest(1, 5))
          .hasMessageContaining("ingest_max_queue_delay=5ms");
      queued.leaveQueue();
      admission.admitRequest(1, 5).close();
    }
  }

  @Test
  void refusesABurstBeforeItsRequestsHaveWaited() throws InterruptedException {
    try (IngestAdmission.Permit slow = admission.admitRequest(1, 60_000)) {
      slow.enterQueue();
      Thread.sleep(130);
      slow.leaveQueue();
    }
    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 70_000; index++) {
                admission.admitRequest(1, 60_000).enterQueue();
              }
            })
        .hasMessageContaining("would wait");
  }
}
