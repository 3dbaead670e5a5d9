package com.caravel.adrollup.server.node;

import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.server.auth.AuthSettings;
import com.caravel.adrollup.transport.TopologyStore;
import com.caravel.adrollup.transport.netty.PeerDirectory;
import java.security.cert.X509Certificate;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds peers in the current topology, unless the node's configuration overrides their address. */
record TopologyPeerDirectory(Map<String, String> addressOverrides, TopologyStore topologyStore)
    implements PeerDirectory {
  @Override
  public @Nullable String findAddress(String nodeName) {
    NodeSpec node = topologyStore.getTopology().findNode(nodeName);
    String override = addressOverrides.get(nodeName);
    return override != null || node == null ? override : node.rpcAddress();
  }

  @Override
  public boolean isRevoked(X509Certificate certificate) {
    return topologyStore
        .getTopology()
        .settings()
        .get(AuthSettings.REVOKED_CERTIFICATES)
        .contains(certificate.getSerialNumber());
  }

  @Override
  public boolean isReplaced(X509Certificate certificate) {
    return topologyStore
        .getTopology()
        .settings()
        .get(AuthSettings.REPLACED_CERTIFICATES)
        .contains(certificate.getSerialNumber());
  }
}
