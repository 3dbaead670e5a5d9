package com.caravel.adrollup.cli.connection;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of every command that calls a cluster. An explicit option takes precedence over
 * --data-dir, and that over the environment.
 */
public final class ConnectionOptions {
  private static final Duration TOKEN_FILE_REFRESH_INTERVAL = Duration.ofSeconds(1);

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "A node's URL; repeat it for failover. Default: $ADROLLUP_URL.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "The bearer token. Default: $ADROLLUP_TOKEN, which other users cannot see.")
  private @Nullable String token;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file with the token. It is read again, so the token can be rotated.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "PEM certificates to trust for HTTPS. Default: $ADROLLUP_CA_FILE.")
  private @Nullable Path caFile;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "The directory of 'local up' or 'init', which supplies URLs, token and certificates.")
  private @Nullable Path dataDirectory;

  /** Returns a client of the central nodes. With --data-dir it has the admin token. */
  public ApiClient createCentralClient() throws IOException {
    return new ApiClient(createConfig(NodeRole.CENTRAL, Scope.ADMIN));
  }

  /** Resolves the options. With --data-dir, role selects the nodes and scope the token. */
  public ConnectionConfig createConfig(NodeRole role, Scope scope) throws IOException {
    if (dataDirectory == null) {
      String urlList = Objects.requireNonNullElse(System.getenv("ADROLLUP_URL"), "");
      return mergeDefaults(
          Arrays.stream(urlList.split(",", -1)),
          System.getenv("ADROLLUP_TOKEN"),
          System.getenv("ADROLLUP_CA_FILE"));
    }
    if (!Files.exists(dataDirectory.resolve(ClusterFile.FILE_NAME))) {
      ClusterDirectory directory = new ClusterDirectory(dataDirectory);
      ConnectionConfig operator =
          OperatorConnections.createConfig(
              directory,
              directory.readTopology().nodes().stream()
                  .filter(node -> node.role() == role)
                  .toList(),
              scope);
      ConnectionConfig merged =
          mergeDefaults(
              operator.urls().stream().map(URI::toString),
              operator.tokenSupplier().get(),
              directory.getCaFile().toString());
      return token != null || tokenFile != null
          ? merged
          : new ConnectionConfig(merged.urls(), operator.tokenSupplier(), merged.trustFile());
    }
    ClusterFile cluster = ClusterFile.read(dataDirectory);
    return mergeDefaults(
        cluster.getNodes(role).stream().map(ClusterFile.Node::url),
        scope == Scope.MONITOR
            ? new ClusterDirectory(dataDirectory)
                .createTokenIssuer()
                .createToken("local", List.of(scope), List.of(), Duration.ofDays(1))
            : cluster.tokens().getToken(scope),
        cluster.caFile());
  }

  /** Returns whether --data-dir supplies the URLs and tokens, so that both roles can be reached. */
  public boolean usesOnlyDataDirectory() {
    return dataDirectory != null && urls.isEmpty() && token == null && tokenFile == null;
  }

  public @Nullable Path getDataDirectory() {
    return dataDirectory;
  }

  private ConnectionConfig mergeDefaults(
      Stream<String> defaultUrls, @Nullable String defaultToken, @Nullable String defaultCaFile)
      throws IOException {
    List<URI> nodeUrls =
        urls.isEmpty()
            ? defaultUrls.map(String::strip).filter(url -> !url.isEmpty()).map(URI::create).toList()
            : urls;
    if (nodeUrls.isEmpty()) {
      throw new IllegalArgumentException(
          "No cluster is specified; pass --url or --data-dir, or set ADROLLUP_URL");
    }
    Path trustFile =
        caFile != null || defaultCaFile == null || defaultCaFile.isEmpty()
            ? caFile
            : Path.of(defaultCaFile);
    return new ConnectionConfig(nodeUrls, createTokenSupplier(defaultToken), trustFile);
  }

  private Supplier<String> createTokenSupplier(@Nullable String defaultToken) throws IOException {
    if (token == null && tokenFile != null) {
      return new TokenFileReader(tokenFile);
    }
    String value = token != null ? token : defaultToken;
    if (value == null || value.isBlank()) {
      throw new IllegalArgumentException(
          "No token is specified; pass --token, --token-file or --data-dir, or set ADROLLUP_TOKEN");
    }
    return () -> value;
  }

  private static final class TokenFileReader implements Supplier<String> {
    private final Path file;
    private String token;
    private long readTimeNanos = System.nanoTime();

    TokenFileReader(Path file) throws IOException {
      this.file = file;
      this.token = Files.readString(file);
    }

    @Override
    public synchronized String get() {
      if (System.nanoTime() - readTimeNanos > TOKEN_FILE_REFRESH_INTERVAL.toNanos()) {
        readTimeNanos = System.nanoTime();
        try {
          String text = Files.readString(file);
          token = text.isBlank() ? token : text;
        } catch (IOException _) {
          // The file can be briefly missing or empty during rotation; the last token stays in use.
        }
      }
      return token;
    }
  }
}
