package com.caravel.adrollup.server.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.topology.NodeSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostListTest {
  @Test
  void takesPortsOnlyAsSeparateFields() {
    assertThat(HostList.parse(List.of("east [::1] 8443 8444")).getNodes())
        .extracting(NodeSpec::url)
        .containsExactly("https://[::1]:8443");
    assertThatThrownBy(() -> HostList.parse(List.of("east 127.0.0.1:8443")))
        .hasMessageContaining("expected HOST HTTP_PORT RPC_PORT");
  }
}
