package com.caravel.adrollup.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that selects a local cluster. */
final class DataDirectoryOption {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory of the local cluster.")
  private Path path;

  LocalCluster openOrCreateCluster() throws IOException {
    return new LocalCluster(path);
  }

  LocalCluster openCluster() throws IOException {
    if (!Files.exists(path.resolve(ClusterFile.FILE_NAME))) {
      throw new IOException(
          "--data-dir=%s holds no local cluster; create one with 'adrollup local up'"
              .formatted(path));
    }
    return new LocalCluster(path);
  }
}
