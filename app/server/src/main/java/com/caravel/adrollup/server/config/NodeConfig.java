package com.caravel.adrollup.server.config;

import com.caravel.adrollup.transport.netty.Addresses;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file of one node. Cluster-wide settings are in the topology instead. Relative
 * paths in the file are relative to its directory.
 *
 * @param dataDir holds data only, so it may be emptied
 * @param httpBind the {@code host:port} on which the node serves clients
 * @param rpcBind the {@code host:port} on which the node serves other nodes
 * @param sqlBind the {@code host:port} on which a central node speaks the PostgreSQL protocol, with
 *     httpTls; null for none
 * @param topologyFile the topology to start from, unless dataDir holds a newer one
 * @param topologyKeyFile the operator's public key, which verifies each topology
 * @param caFile the certificates of the authorities that issue node certificates
 * @param nodeTls the credentials for other nodes, whose common name is the node's name
 * @param httpTls the credentials for clients; null, for plain HTTP, only if httpBind is loopback
 * @param peerAddresses {@code host:port} by node name, in place of the topology's rpc_address
 */
public record NodeConfig(
    String name,
    int generation,
    String dataDir,
    String httpBind,
    String rpcBind,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String sqlBind,
    String topologyFile,
    String topologyKeyFile,
    String caFile,
    TlsFiles nodeTls,
    @Nullable TlsFiles httpTls,
    String auditLogFile,
    Map<String, String> peerAddresses) {

  /** A PEM certificate chain and its unencrypted PKCS #8 private key. */
  public record TlsFiles(String certificateFile, String keyFile) {
    public TlsFiles {
      JsonErrors.requireKey("certificate_file", certificateFile);
      JsonErrors.requireKey("key_file", keyFile);
    }

    private TlsFiles resolvePaths(UnaryOperator<String> resolver) {
      return new TlsFiles(resolver.apply(certificateFile), resolver.apply(keyFile));
    }
  }

  public NodeConfig {
    JsonErrors.requireKey("name", name);
    JsonErrors.requireKey("data_dir", dataDir);
    JsonErrors.requireKey("http_bind", httpBind);
    JsonErrors.requireKey("rpc_bind", rpcBind);
    JsonErrors.requireKey("topology_file", topologyFile);
    JsonErrors.requireKey("topology_key_file", topologyKeyFile);
    JsonErrors.requireKey("ca_file", caFile);
    JsonErrors.requireKey("node_tls", nodeTls);
    JsonErrors.requireKey("audit_log_file", auditLogFile);
    peerAddresses = peerAddresses == null ? Map.of() : Map.copyOf(peerAddresses);
    peerAddresses.forEach(
        (peerName, address) ->
            ConfigFiles.parseValue("peer_addresses." + peerName, address, Addresses::parse));
  }

  /** Reads file and makes its paths absolute, or throws an error that names the invalid key. */
  public static NodeConfig read(Path file) {
    NodeConfig config = ConfigFiles.readJson("config", file.toString(), NodeConfig.class);
    return config.resolvePaths(
        path -> file.toAbsolutePath().resolveSibling(path).normalize().toString());
  }

  /** Resolves httpBind, and refuses plain HTTP on any address but loopback. */
  public InetSocketAddress resolveHttpAddress() {
    return resolveClientAddress("http_bind", httpBind);
  }

  /** Resolves sqlBind like httpBind, or returns null if it is absent. */
  public @Nullable InetSocketAddress resolveSqlAddress() {
    return sqlBind == null ? null : resolveClientAddress("sql_bind", sqlBind);
  }

  private InetSocketAddress resolveClientAddress(String key, String value) {
    return ConfigFiles.parseValue(
        key,
        value,
        text -> {
          InetSocketAddress address = Addresses.resolve(text);
          if (httpTls == null && !address.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException("an address other than loopback requires http_tls");
          }
          return address;
        });
  }

  public InetSocketAddress resolveRpcAddress() {
    return ConfigFiles.parseValue("rpc_bind", rpcBind, Addresses::resolve);
  }

  private NodeConfig resolvePaths(UnaryOperator<String> resolver) {
    return new NodeConfig(
        name,
        generation,
        resolver.apply(dataDir),
        httpBind,
        rpcBind,
        sqlBind,
        resolver.apply(topologyFile),
        resolver.apply(topologyKeyFile),
        resolver.apply(caFile),
        nodeTls.resolvePaths(resolver),
        httpTls == null ? null : httpTls.resolvePaths(resolver),
        resolver.apply(auditLogFile),
        peerAddresses);
  }
}
