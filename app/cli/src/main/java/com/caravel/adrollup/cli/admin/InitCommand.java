package com.caravel.adrollup.cli.admin;

import com.caravel.adrollup.cli.connection.DirectoryOption;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.DrillLayout;
import com.caravel.adrollup.server.setup.HostList;
import com.caravel.adrollup.server.setup.NodeOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code adrollup init}. */
@Command(
    name = "init",
    description = {
      "Writes the topology, keys, certificates and node configurations of a new cluster.",
      "Each line of the hosts file is 'SITE HOST [HTTP_PORT RPC_PORT]', with the site 'central' for central nodes. Every three hosts of a site form a group, and every three central hosts a shard."
    })
public final class InitCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption = new DirectoryOption();

  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description = "The list of hosts.")
  private Path hostsFile = Path.of("");

  @Option(
      names = "--certificates",
      paramLabel = "DIR",
      description = "Your own ca.crt, NODE.crt and NODE.key files. Default: issue them.")
  private @Nullable Path certificateDirectory;

  @Option(
      names = "--node-data-dir",
      paramLabel = "DIR",
      description = "The parent of each node's data_dir, on its host. Default: ${DEFAULT-VALUE}.")
  private Path nodeDataDirectory = Path.of("/var/lib/adrollup");

  @Option(
      names = "--node-log-dir",
      paramLabel = "DIR",
      description =
          "The directory of each node's audit log, on its host. Default: ${DEFAULT-VALUE}.")
  private Path nodeLogDirectory = Path.of("/var/log/adrollup");

  @Option(
      names = "--sql-port",
      paramLabel = "PORT",
      description =
          "The port on which central nodes speak the PostgreSQL protocol. Further nodes of a host take the next ports. Default: none.")
  private @Nullable Integer sqlPort;

  private final Map<String, Integer> sqlPortsByHost = new TreeMap<>();

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A cluster setting.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--no-backups",
      description =
          "Creates the cluster without backup_url. The loss of a shard's three disks then loses events and statements.")
  private boolean backupsDisabled;

  @Option(
      names = "--drill-of",
      paramLabel = "DIR",
      description =
          "Creates an isolated copy of this cluster's central nodes, for restoring its backups.")
  private @Nullable Path originalDirectory;

  @Spec private CommandSpec command = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    checkBackupOptions();
    ClusterDirectory directory = directoryOption.getDirectory();
    Topology topology =
        initializeDirectory(new ClusterInitializer(directory, certificateDirectory));
    for (NodeSpec node :
        originalDirectory == null ? topology.nodes() : topology.getCentralNodes()) {
      System.out.printf(
          "%-16s %-36s %s%n",
          node.name(), node.url(), directory.getNodeConfigFile(node.name()).getParent());
    }
    System.out.printf(
        "%nCopy each directory to its host, and run there: adrollup node --config DIRECTORY/node.json%nBack up %s, and keep it off the nodes.%n",
        directory.root().resolve("keys"));
    if (originalDirectory != null) {
      System.out.println(
          "Before you start a node, run 'adrollup backup restore' on one replica of each shard.");
    } else if (backupsDisabled) {
      System.out.printf(
          "%nWARNING: Backups are off, so the loss of a shard's three disks loses events and statements.%nOnce the nodes run: adrollup topology set --data-dir %s backup_url=URL%n",
          directory.root());
    }
    return 0;
  }

  private void checkBackupOptions() {
    boolean hasBackupUrl = !settings.getOrDefault(CommonSettings.BACKUP_URL.key(), "").isBlank();
    if (hasBackupUrl && backupsDisabled) {
      throw new ParameterException(
          command.commandLine(), "--no-backups contradicts --set backup_url; pass only one");
    }
    // A drill never writes backups.
    if (!hasBackupUrl && !backupsDisabled && originalDirectory == null) {
      throw new ParameterException(
          command.commandLine(),
          "Pass --set backup_url=URL, or --no-backups to accept that the loss of a shard's three disks loses events and statements");
    }
  }

  private Topology initializeDirectory(ClusterInitializer initializer) throws IOException {
    HostList hosts = HostList.parse(Files.readAllLines(hostsFile));
    String clusterId = UUID.randomUUID().toString();
    if (originalDirectory == null) {
      return initializer.initializeCluster(
          hosts.createTopology(clusterId, new Settings(settings)), this::createNodeOptions);
    }
    Topology original = new ClusterDirectory(originalDirectory).readTopology();
    return initializer.initializeDrill(
        DrillLayout.createTopology(original, "drill-" + clusterId, hosts.getNodes(), settings),
        this::createNodeOptions);
  }

  private NodeOptions createNodeOptions(NodeSpec node) {
    return new NodeOptions(
        nodeDataDirectory.resolve(node.name()),
        nodeLogDirectory.resolve(node.name() + "-audit.log"),
        Map.of(),
        sqlPort == null || node.role() != NodeRole.CENTRAL
            ? null
            : sqlPortsByHost.merge(
                URI.create(node.url()).getHost(), sqlPort, (last, _) -> last + 1));
  }
}
