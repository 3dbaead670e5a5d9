package com.caravel.adrollup.cli.connection;

import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option of the commands that use the operator's private keys. */
public final class DirectoryOption {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's directory, which 'init' or 'local up' creates.")
  private Path root = Path.of("");

  public ClusterDirectory getDirectory() {
    return new ClusterDirectory(root);
  }
}
