package com.caravel.adrollup.cli.admin;

import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.logging.Logging;
import com.caravel.adrollup.server.node.CarrierWatchdog;
import com.caravel.adrollup.server.node.Node;
import com.caravel.adrollup.server.node.NodeRemovedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code adrollup node}. */
@Command(
    name = "node",
    description =
        "Runs one node until it receives SIGTERM. Logs go to standard error as JSON lines.")
public final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node.json that 'init' wrote.")
  private Path configFile = Path.of("");

  @Option(
      names = "--log-level",
      paramLabel = "LEVEL",
      description = "error, warn, info (the default), or debug, which logs every request.")
  private Level logLevel = Level.INFO;

  @Override
  public Integer call() throws IOException, InterruptedException {

    NodeConfig config = NodeConfig.read(configFile);
    Logging.configureNode(config.name(), logLevel);
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    var _ = new CarrierWatchdog();
    Node node = Node.start(config, Features.ALL, NodeCommand::haltProcess);
    node.enablePeerAddressReload(configFile);
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
    Thread.currentThread().join();
    return 0;
  }

  /** Ends the process as a crash would, without shutdown hooks, whose state may be invalid. */
  private static void haltProcess(Throwable cause) {
    int exitCode = cause instanceof NodeRemovedException ? 0 : 1;
    try {
      LoggerFactory.getLogger(NodeCommand.class)
          .atError()
          .setCause(exitCode == 0 ? null : cause)
          .log("The node stops: {}", cause.getMessage());
    } finally {
      Runtime.getRuntime().halt(exitCode);
    }
  }
}
