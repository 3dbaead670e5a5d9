package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.change.ReplaceNode;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.control.change.TopologyChange;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.AuthSettings;
import com.caravel.adrollup.server.config.ConfigFiles;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code adrollup topology replace}. */
@Command(
    name = "replace",
    description = "Replaces a dead machine with an empty one, and waits until it has caught up.")
final class ReplaceCommand implements Callable<Integer> {
  @Mixin private ChangeOptions options = new ChangeOptions();

  @Parameters(paramLabel = "NODE", description = "The node's name, which the new machine keeps.")
  private String nodeName = "";

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description =
          "The new machine, as '[central:ZONE] HOST [HTTP_PORT RPC_PORT]'. Default: the same address.")
  private @Nullable String host;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The new machine's zone. Default: that in --host, or else the same zone.")
  private @Nullable String zone;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ChangeExecutor executor = options.createExecutor();
    ClusterObservation observation = executor.observeCluster();
    NodeSpec current = observation.topology().getNode(nodeName);
    NodeSpec replacement =
        host == null
            ? current
            : executor
                .getProvisioner()
                .createNode(nodeName, current.role(), host)
                .withGeneration(current.generation());
    replacement =
        zone == null ? Provisioner.inheritZone(replacement, current) : replacement.withZone(zone);
    // The cluster cannot tell a dead node from a replacement that has not started yet; this file
    // can.
    Path pendingFile = executor.getDirectory().root().resolve("replacing-" + nodeName + ".json");
    boolean pending =
        Files.exists(pendingFile)
            && ConfigFiles.readJson("pending replacement", pendingFile.toString(), NodeSpec.class)
                .equals(current);
    boolean running = current.generation() > 1 && observation.isReachable(nodeName);
    if (!replacement.equals(current) || !(pending || running)) {
      replacement = replacement.withGeneration(observation.topology().getNextGeneration());
    }
    ReplaceNode change = new ReplaceNode(replacement);
    if (!(change.planStep(observation) instanceof Step.Done)) {
      ConfigFiles.writeJson(pendingFile, replacement);
    }
    executor.executeChange(
        createChange(executor.getDirectory(), replacement), List.of(replacement));
    // Otherwise nothing was replaced, and the node may still use a certificate that was renewed.
    if (Files.exists(pendingFile)) {
      revokePreviousCertificates(executor);
      Files.deleteIfExists(pendingFile);
    }
    return 0;
  }

  /** A node that returns to a former host can have a certificate that was replaced earlier. */
  private TopologyChange createChange(ClusterDirectory directory, NodeSpec replacement) {
    return observation -> {
      Step step = new ReplaceNode(replacement).planStep(observation);
      Topology topology = observation.topology();
      // Until the replacement is configured, the current certificate is its predecessor's.
      Path configFile = directory.getNodeConfigFile(nodeName);
      if (!(step instanceof Step.Wait)
          || !Files.exists(configFile)
          || NodeConfig.read(configFile).generation() != replacement.generation()) {
        return step;
      }
      try {
        Settings settings = directory.reinstateCertificate(topology.settings(), nodeName);
        return settings.equals(topology.settings())
            ? step
            : new Step.Publish(
                topology.withSettings(settings),
                "Removing the certificate of %s from replaced_certificates".formatted(nodeName));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  private void revokePreviousCertificates(ChangeExecutor executor)
      throws IOException, InterruptedException {
    List<String> serialNumbers = executor.getDirectory().listSupersededSerialNumbers(nodeName);
    if (!serialNumbers.isEmpty()) {
      executor.executeChange(
          new UpdateSettings(
              settings ->
                  AuthSettings.addElements(
                      settings, AuthSettings.REPLACED_CERTIFICATES, serialNumbers)));
    }
  }
}
