package com.caravel.adrollup.cli.connection;

import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TokenIssuer;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Connects to nodes with a short-lived token, signed with a cluster directory's key. */
public final class OperatorConnections {
  private static final Duration TOKEN_LIFETIME = Duration.ofMinutes(30);

  private OperatorConnections() {}

  public static ConnectionConfig createConfig(ClusterDirectory directory, List<NodeSpec> nodes) {
    return createConfig(directory, nodes, Scope.ADMIN);
  }

  public static ConnectionConfig createConfig(
      ClusterDirectory directory, List<NodeSpec> nodes, Scope scope) {
    TokenIssuer issuer = directory.createTokenIssuer();
    return new ConnectionConfig(
        nodes.stream().map(node -> URI.create(node.url())).toList(),
        () ->
            issuer.createToken(
                "operator:" + System.getProperty("user.name"),
                List.of(scope),
                List.of(),
                TOKEN_LIFETIME),
        directory.getCaFile());
  }
}
