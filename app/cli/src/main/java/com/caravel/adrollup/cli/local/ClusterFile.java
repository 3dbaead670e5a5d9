package com.caravel.adrollup.cli.local;

import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.server.auth.Scope;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The contents of a local cluster's {@code cluster.json}: how clients reach its nodes. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterFile(List<Node> nodes, Tokens tokens, @Nullable String caFile) {
  public static final String FILE_NAME = "cluster.json";

  /**
   * A node; pid is that of its most recent process, which may have ended. sqlUrl is for psql, and
   * lacks the password.
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Node(
      String name,
      NodeRole role,
      @Nullable String site,
      @Nullable Integer shard,
      @Nullable String zone,
      String url,
      @Nullable String sqlUrl,
      @Nullable Long pid,
      String dataDir) {}

  /** One token for each of three scopes. */
  public record Tokens(String admin, String ingest, String backfill) {
    public String getToken(Scope scope) {
      return switch (scope) {
        case INGEST -> ingest;
        case BACKFILL -> backfill;
        case REPORT, BILLING, MONITOR, ADMIN -> admin;
        case SITE -> throw new IllegalArgumentException(FILE_NAME + " has no token of scope=site");
      };
    }
  }

  /** Reads the file of the cluster in dataDirectory. */
  public static ClusterFile read(Path dataDirectory) throws IOException {
    return Json.MAPPER.readValue(
        Files.readAllBytes(dataDirectory.resolve(FILE_NAME)), ClusterFile.class);
  }

  public List<Node> getNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** Returns the configuration with which a client reaches the nodes that selector accepts. */
  public ConnectionConfig createConnection(Predicate<Node> selector, String token) {
    return ConnectionConfig.of(
            nodes.stream().filter(selector).map(node -> URI.create(node.url())).toList(), token)
        .withTrustFile(caFile == null ? null : Path.of(caFile));
  }

  public Node getNode(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("The cluster has no node '%s'".formatted(name)));
  }
}
