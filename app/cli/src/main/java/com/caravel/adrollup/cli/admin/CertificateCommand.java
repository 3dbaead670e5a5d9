package com.caravel.adrollup.cli.admin;

import com.caravel.adrollup.cli.connection.DirectoryOption;
import com.caravel.adrollup.cli.topology.ChangeExecutor;
import com.caravel.adrollup.cli.topology.ChangeOptions;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.AuthSettings;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.config.TlsContexts;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code adrollup certificate}. */
@Command(name = "certificate", description = "Renews and revokes the certificates of nodes.")
public final class CertificateCommand {
  @Command(
      name = "renew",
      description =
          "Writes a new key and certificate into each node's directory. A node loads them when it restarts.")
  void renewCertificates(
      @Mixin DirectoryOption directoryOption,
      @Option(
              names = "--certificates",
              paramLabel = "DIR",
              description = "Your own NODE.crt and NODE.key files. Default: issue them.")
          @Nullable Path certificateDirectory,
      @Parameters(paramLabel = "NODE", description = "Default: every node.")
          @Nullable List<String> nodeNames)
      throws IOException {
    ClusterDirectory directory = directoryOption.getDirectory();
    Topology topology = directory.readTopology();
    for (NodeSpec node :
        nodeNames == null ? topology.nodes() : nodeNames.stream().map(topology::getNode).toList()) {
      new ClusterInitializer(directory, certificateDirectory).writeNodeCredentials(node);
      Path configFile = directory.getNodeConfigFile(node.name());
      var _ = TlsContexts.createNodeContext(NodeConfig.read(configFile));
      System.out.printf(
          "Copy node.crt and node.key from %s to its host, and restart %s%n",
          configFile.getParent(), node.name());
    }
  }

  @Command(
      name = "revoke-previous",
      description =
          "Makes all nodes refuse the certificates that a node had before it was renewed or replaced.")
  void revokeCertificates(
      @Mixin ChangeOptions options,
      @Parameters(
              paramLabel = "NODE",
              description = "The node's name. A removed node loses its last certificate too.")
          String nodeName)
      throws IOException, InterruptedException {
    ChangeExecutor executor = options.createExecutor();
    List<String> serialNumbers = executor.getDirectory().listSupersededSerialNumbers(nodeName);
    if (serialNumbers.isEmpty()) {
      throw new IllegalArgumentException(
          "NODE=%s has no previous certificate; run 'certificate renew' or 'topology replace' first"
              .formatted(nodeName));
    }
    executor.executeChange(
        new UpdateSettings(
            settings ->
                AuthSettings.addElements(
                    settings, AuthSettings.REVOKED_CERTIFICATES, serialNumbers)));
  }
}
