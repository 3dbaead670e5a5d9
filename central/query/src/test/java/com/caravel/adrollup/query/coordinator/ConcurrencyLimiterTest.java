package com.caravel.adrollup.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.simulation.Simulation;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ConcurrencyLimiterTest {
  private static final long SIMPLE_FLOW = FlowKeys.getAdvertiserKey(1L);
  private static final long COMPLEX_FLOW =
      FlowKeys.getFlowKey(ReportQuery.builder(0, 1).advertiser(1L).rawOnly(true).build());

  private final Simulation simulation = new Simulation(1);
  private final ConcurrencyLimiter limiter =
      new ConcurrencyLimiter(simulation.getMachine("central-1").start().clock());

  @Test
  void replicasRefusalStopsOnlyItsFlowForASecond() {
    limiter.release(acquirePermit(COMPLEX_FLOW), QueryOutcome.REFUSED);

    simulation.runFor(900);
    assertThat(limiter.tryAcquire(COMPLEX_FLOW, false)).isNull();
    assertThat(acquirePermit(SIMPLE_FLOW).excessCount()).isZero();
    simulation.runFor(200);
    assertThat(limiter.tryAcquire(COMPLEX_FLOW, false)).isNotNull();
  }

  @Test
  void answerEndsTheBackoff() {
    ConcurrencyLimiter.Permit running = acquirePermit(COMPLEX_FLOW);
    limiter.release(acquirePermit(COMPLEX_FLOW), QueryOutcome.REFUSED);
    limiter.release(running, QueryOutcome.ANSWERED);

    assertThat(limiter.tryAcquire(COMPLEX_FLOW, false)).isNotNull();
  }

  @Test
  void smallQueriesOfASimpleFlowPassItsBackoff() {
    limiter.release(acquirePermit(SIMPLE_FLOW), QueryOutcome.REFUSED);

    assertThat(acquirePermit(SIMPLE_FLOW).excessCount()).isOne();
  }

  private ConcurrencyLimiter.Permit acquirePermit(long flowKey) {
    return Objects.requireNonNull(limiter.tryAcquire(flowKey, false));
  }
}
