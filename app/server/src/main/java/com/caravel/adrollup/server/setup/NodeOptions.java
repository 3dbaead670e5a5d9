package com.caravel.adrollup.server.setup;

import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The machine-specific part of a node's configuration.
 *
 * @param peerAddresses {@code host:port} by node name, in place of the topology's rpc_address
 * @param sqlPort the port of a central node's sql_bind, or null for none
 */
public record NodeOptions(
    Path dataDir, Path auditLogFile, Map<String, String> peerAddresses, @Nullable Integer sqlPort) {
  public NodeOptions(Path dataDir, Path auditLogFile, Map<String, String> peerAddresses) {
    this(dataDir, auditLogFile, peerAddresses, null);
  }
}
