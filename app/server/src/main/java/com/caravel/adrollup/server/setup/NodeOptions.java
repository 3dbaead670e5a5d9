package com.caravel.adrollup.server.setup;

import java.nio.file.Path;
import java.util.Map;

/**
 * The machine-specific part of a node's configuration.
 *
 * @param peerAddresses {@code host:port} by node name, in place of the topology's rpc_address
 */
public record NodeOptions(Path dataDir, Path auditLogFile, Map<String, String> peerAddresses) {}
