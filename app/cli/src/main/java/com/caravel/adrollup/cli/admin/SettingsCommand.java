package com.caravel.adrollup.cli.admin;

import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code adrollup settings}. */
@Command(
    name = "settings",
    description = "Lists the cluster settings. Change them with --set or 'topology set'.")
public final class SettingsCommand implements Runnable {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Show this cluster's values. Default: show the defaults.")
  private @Nullable Path dataDirectory;

  @Override
  public void run() {
    Map<String, String> values =
        dataDirectory == null
            ? Map.of()
            : new ClusterDirectory(dataDirectory).readTopology().settings().asMap();
    Features.getAllSettings().stream()
        .sorted(Comparator.comparing(Setting::key))
        .forEach(
            setting ->
                System.out.printf(
                    "%s=%s%n    %s%n",
                    setting.key(),
                    values.getOrDefault(setting.key(), setting.defaultText()),
                    setting.description()));
  }
}
