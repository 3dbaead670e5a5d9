package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.cli.connection.DirectoryOption;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that publishes topology versions. */
public final class ChangeOptions {
  static final String CERTIFICATES_DESCRIPTION =
      "Your own NODE.crt and NODE.key files for new nodes. Default: issue them.";

  @Mixin private DirectoryOption directoryOption = new DirectoryOption();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description =
          "Stop waiting after this time; the same command continues the change. Default: no limit, or 30s for a schema.")
  private @Nullable Duration timeout;

  @Option(names = "--certificates", paramLabel = "DIR", description = CERTIFICATES_DESCRIPTION)
  private @Nullable Path certificateDirectory;

  @Option(
      names = "--skip-vote",
      description =
          "Publish although two voting nodes are lost. Safe only if no other change is running.")
  private boolean skipVote;

  public ChangeExecutor createExecutor() throws IOException {
    return createExecutor(null);
  }

  /** Returns an executor that has defaultTimeout unless the command line states one. */
  public ChangeExecutor createExecutor(@Nullable Duration defaultTimeout) throws IOException {
    ClusterDirectory directory = directoryOption.getDirectory();
    return new ChangeExecutor(
        directory,
        Provisioner.create(directory, certificateDirectory),
        timeout == null ? defaultTimeout : timeout,
        skipVote);
  }
}
