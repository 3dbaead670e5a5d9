package com.caravel.adrollup.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class TestClusterTest {
  @Test
  void unboundPortIsNotReturnedAgain() throws IOException {
    assertThat(TestCluster.findFreePorts(300))
        .doesNotContainAnyElementsOf(TestCluster.findFreePorts(300));
  }
}
