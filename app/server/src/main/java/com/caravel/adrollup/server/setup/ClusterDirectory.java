package com.caravel.adrollup.server.setup;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.RetiredGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.AuthSettings;
import com.caravel.adrollup.server.auth.TokenIssuer;
import com.caravel.adrollup.server.auth.TopologySignatures;
import com.caravel.adrollup.server.config.ConfigFiles;
import com.caravel.adrollup.server.config.TlsContexts;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The operator's files for one cluster.
 *
 * <pre>
 * topology.json   the newest topology that the operator published
 * ca.crt          the authority that clients and nodes trust
 * keys/           the private keys that sign certificates, topologies and tokens; on no node
 * config/NODE/    everything that one node needs, to be copied to its machine
 * </pre>
 */
public record ClusterDirectory(Path root) {
  public boolean isInitialized() {
    return Files.exists(getTopologyFile());
  }

  public Path getTopologyFile() {
    return root.resolve("topology.json");
  }

  /** Returns the modification time of the topology key, which only initialization writes. */
  public long readCreationTimeMs() throws IOException {
    return Files.getLastModifiedTime(getTopologyKeyFile()).toMillis();
  }

  public Path getCaFile() {
    return root.resolve("ca.crt");
  }

  /** Returns the file for {@code adrollup node --config}. */
  public Path getNodeConfigFile(String nodeName) {
    return root.resolve("config", nodeName, "node.json");
  }

  public Topology readTopology() {
    if (!isInitialized()) {
      throw ConfigFiles.createError(
          "--data-dir",
          root,
          "it has no topology.json; create a cluster with 'adrollup init' or 'adrollup local up'");
    }
    return ConfigFiles.readJson("topology", getTopologyFile().toString(), Topology.class);
  }

  /** Returns topology with the operator's signature, without which no node installs it. */
  public Topology signTopology(Topology topology) {
    return TopologySignatures.signTopology(topology, readKey(getTopologyKeyFile()));
  }

  /** Throws {@code topology_signature_invalid} unless this operator signed topology. */
  public void verifyTopology(Topology topology) {
    TopologySignatures.verifyTopology(topology, readKey(getTopologyKeyFile()));
  }

  /** Stores a signed topology here, and in each existing node directory. */
  public void writeTopology(Topology signedTopology) throws IOException {
    writeNodeTopologies(signedTopology, signedTopology.nodes());
    ConfigFiles.writeJson(getTopologyFile(), signedTopology);
  }

  /** Stores the newest topology in the node directories of groupName, if that group is retired. */
  public void writeTopologyOfRetiredNodes(String groupName) throws IOException {
    Topology topology = readTopology();
    RetiredGroup retired = topology.findRetiredGroup(groupName);
    if (retired != null) {
      writeNodeTopologies(topology, retired.nodes());
    }
  }

  /** Returns the nodes of a removed group, or an empty list. */
  public List<NodeSpec> readFormerNodes(String groupName) throws IOException {
    return readFormerTopology(topology -> topology.findGroup(groupName) != null)
        .map(
            topology ->
                Objects.requireNonNull(topology.findGroup(groupName)).nodes().stream()
                    .map(topology::getNode)
                    .toList())
        .orElse(List.of());
  }

  /**
   * Returns the newest topology in a node directory that filter accepts. The directory of a removed
   * node keeps the last topology that listed it.
   */
  public Optional<Topology> readFormerTopology(Predicate<Topology> filter) throws IOException {
    try (Stream<Path> nodeDirectories = Files.list(root.resolve("config"))) {
      return nodeDirectories
          .map(directory -> directory.resolve(getTopologyFile().getFileName()))
          .filter(Files::exists)
          .map(file -> ConfigFiles.readJson("topology", file.toString(), Topology.class))
          .filter(filter)
          .max(Comparator.comparingLong(Topology::version));
    }
  }

  private void writeNodeTopologies(Topology signedTopology, List<NodeSpec> nodes)
      throws IOException {
    for (NodeSpec node : nodes) {
      Path configFile = getNodeConfigFile(node.name());
      if (Files.exists(configFile)) {
        ConfigFiles.writeJson(
            configFile.resolveSibling(getTopologyFile().getFileName()), signedTopology);
      }
    }
  }

  public TokenIssuer createTokenIssuer() {
    return new TokenIssuer(readTopology().clusterId(), readKey(getTokenKeyFile()));
  }

  /** Returns the hexadecimal serial numbers of the certificates that nodeName no longer uses. */
  public List<String> listSupersededSerialNumbers(String nodeName) throws IOException {
    List<String> serialNumbers = readSerialNumbers(nodeName);
    boolean usesLastCertificate =
        !serialNumbers.isEmpty() && readTopology().findNode(nodeName) != null;
    return usesLastCertificate
        ? serialNumbers.stream().filter(serial -> !serial.equals(serialNumbers.getLast())).toList()
        : serialNumbers;
  }

  /** Returns settings without the current certificate of nodeName in replaced_certificates. */
  public Settings reinstateCertificate(Settings settings, String nodeName) throws IOException {
    List<String> serialNumbers = readSerialNumbers(nodeName);
    Set<BigInteger> replaced = new TreeSet<>(settings.get(AuthSettings.REPLACED_CERTIFICATES));
    if (serialNumbers.isEmpty() || !replaced.remove(new BigInteger(serialNumbers.getLast(), 16))) {
      return settings;
    }
    return settings.with(
        AuthSettings.REPLACED_CERTIFICATES.key(),
        replaced.stream().map(serial -> serial.toString(16)).collect(Collectors.joining(",")));
  }

  /** Records that certificateFile is now the certificate of nodeName. */
  void recordCertificate(String nodeName, Path certificateFile) throws IOException {
    List<String> serialNumbers = new ArrayList<>(readSerialNumbers(nodeName));
    serialNumbers.add(
        ConfigFiles.parseValue(
                "certificate", certificateFile.toString(), TlsContexts::readCertificates)[0]
            .getSerialNumber()
            .toString(16));
    ConfigFiles.writeText(getSerialNumberFile(nodeName), String.join("\n", serialNumbers));
  }

  private List<String> readSerialNumbers(String nodeName) throws IOException {
    return Files.exists(getSerialNumberFile(nodeName))
        ? Files.readAllLines(getSerialNumberFile(nodeName))
        : List.of();
  }

  private Path getSerialNumberFile(String nodeName) {
    return root.resolve("keys", "serial-numbers", nodeName);
  }

  Path getCaKeyFile() {
    return root.resolve("keys", "ca.key");
  }

  Path getTopologyKeyFile() {
    return root.resolve("keys", "topology.jwk");
  }

  Path getTokenKeyFile() {
    return root.resolve("keys", "token.jwk");
  }

  static ECKey readKey(Path file) {
    return ConfigFiles.parseValue(
        "signing key", file.toString(), _ -> ECKey.parse(Files.readString(file)));
  }

  /** Writes a new P-256 signing key to file, and returns it. */
  static ECKey createKey(Path file) throws IOException {
    try {
      ECKey key =
          new ECKeyGenerator(Curve.P_256)
              .keyID(HexFormat.of().toHexDigits(new SecureRandom().nextLong()))
              .generate();
      ConfigFiles.writeText(file, key.toJSONString());
      return key;
    } catch (JOSEException e) {
      throw new IOException("Cannot generate the key " + file, e);
    }
  }
}
