package com.caravel.adrollup.benchmarks.fullsize;

import com.caravel.adrollup.benchmarks.fullsize.machine.Bundle;
import com.caravel.adrollup.benchmarks.fullsize.machine.Directories;
import com.caravel.adrollup.benchmarks.fullsize.plan.Deployment;
import com.caravel.adrollup.benchmarks.fullsize.plan.Machine;
import com.caravel.adrollup.benchmarks.fullsize.plan.Plan;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.model.Json;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options from which a {@link Bundle} is written. */
final class PrepareOptions {
  private static final Pattern DRIVER_JAR =
      Pattern.compile(
          "(adrollup-(benchmarks|workload|model|client)|jackson-(annotations|core|databind)|picocli)"
              + "-\\d.*\\.jar");
  private static final Pattern OMITTED_RELEASE_FILE =
      Pattern.compile("(docs|deploy)(/.*)?|.*\\.aot(\\.\\w+)?|.*/classes_nocoops.*\\.jsa");
  private static final String NO_BACKUPS_OPTION = "--no-backups";

  /** Small disks hold the sites' logs only with these. */
  private static final Map<String, String> DEFAULT_SETTINGS =
      Map.of("log_retention", "10s", "log_disk_reserve", "3GiB");

  @Option(
      names = "--release",
      required = true,
      paramLabel = "DIR",
      description = "An unpacked release with its runtime, as bin/package leaves it in target/.")
  private Path releaseDirectory;

  @Option(
      names = "--plan",
      paramLabel = "FILE",
      description = "Default: the plan that 'full-size plan' prints.")
  private @Nullable Path planFile;

  @Option(
      names = "--keep-keys",
      description = "Keeps the signing keys in the bundle, for topology changes during the run.")
  private boolean keepsKeys;

  @Option(names = "--seed", description = "Default: a new one.")
  private long seed = new SecureRandom().nextInt(1_000_000_000);

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A cluster setting. Defaults: log_retention=10s and log_disk_reserve=3GiB.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--site-java-options",
      description = "JVM options of site nodes. With -Xmx, they replace the systemd unit's.")
  private String siteJavaOptions = "";

  @Option(names = "--central-java-options", description = "The same for central nodes.")
  private String centralJavaOptions = "";

  Plan readPlan() throws IOException {
    return Plan.parseText(readPlanText());
  }

  String readPlanText() throws IOException {
    return planFile == null ? Plan.readDefaultText() : Files.readString(planFile);
  }

  /** Puts JVM options before those of the command line, which therefore win. */
  void addDefaultJavaOptions(String siteOptions, String centralOptions) {
    siteJavaOptions = siteOptions + " " + siteJavaOptions;
    centralJavaOptions = centralOptions + " " + centralJavaOptions;
  }

  /** Returns the bundle's schedule with a start time of now. */
  Schedule writeBundle(Bundle bundle, List<String> hostLines, String planText)
      throws IOException, InterruptedException {
    Map<String, String> allSettings = new TreeMap<>(DEFAULT_SETTINGS);
    allSettings.putAll(settings);
    Deployment deployment =
        new Deployment(
            seed,
            String.valueOf(releaseDirectory.toRealPath().getFileName()),
            Machine.parseHosts(hostLines),
            allSettings,
            siteJavaOptions,
            centralJavaOptions);
    Schedule schedule =
        new Schedule(deployment, Plan.parseText(planText), System.currentTimeMillis());
    if (!Files.isExecutable(releaseDirectory.resolve("runtime/bin/java"))) {
      throw new IOException("--release=%s has no runtime/bin/java".formatted(releaseDirectory));
    }
    if (Files.exists(bundle.root())) {
      throw new IOException("directory=%s already exists".formatted(bundle.root()));
    }
    Files.createDirectories(bundle.root());
    copyRelease(bundle);
    copyDriver(bundle);
    Files.write(bundle.root().resolve(Deployment.FILE_NAME), Json.toBytes(deployment));
    Files.writeString(bundle.root().resolve(Plan.FILE_NAME), planText);
    initializeCluster(bundle, hostLines, allSettings);
    return schedule;
  }

  private void copyRelease(Bundle bundle) throws IOException {
    Path source = releaseDirectory.toRealPath();
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.map(source::relativize).toList()) {
        Path target = bundle.getReleaseDirectory().resolve(path);
        if (Files.isRegularFile(source.resolve(path))
            && !OMITTED_RELEASE_FILE.matcher(path.toString()).matches()) {
          Files.createDirectories(Objects.requireNonNull(target.getParent()));
          Files.copy(source.resolve(path), target, StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
  }

  private static void copyDriver(Bundle bundle) throws IOException {
    Path directory = Files.createDirectories(bundle.root().resolve("driver"));
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      String name = new File(entry).getName();
      if (DRIVER_JAR.matcher(name).matches()) {
        Files.copy(Path.of(entry), directory.resolve(name));
      }
    }
    Path launcher = bundle.root().resolve("run");
    try (InputStream script =
        Objects.requireNonNull(PrepareOptions.class.getResourceAsStream("/full-size/run"))) {
      Files.copy(script, launcher);
    }
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  /** Uses the release's own commands, and by default deletes the signing keys. */
  private void initializeCluster(
      Bundle bundle, List<String> hostLines, Map<String, String> settings)
      throws IOException, InterruptedException {
    Path hostsFile =
        Files.write(bundle.root().resolve("node-hosts.txt"), Machine.selectNodeLines(hostLines));
    String directoryOption = "--data-dir=" + bundle.getClusterDirectory();
    List<String> arguments =
        new ArrayList<>(List.of("init", "--hosts=" + hostsFile, directoryOption));
    settings.forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
    // Releases up to 0.3.0 lack this option, and later ones require it.
    if (!settings.containsKey("backup_url")
        && bundle.runReleaseCommand(List.of("init", "--help")).contains(NO_BACKUPS_OPTION)) {
      arguments.add(NO_BACKUPS_OPTION);
    }
    bundle.runReleaseCommand(arguments);
    for (Bundle.Token token : Bundle.Token.values()) {
      // Every request with the backfill scope is audited, which a live sender's are not.
      String scope =
          switch (token) {
            case ADMIN -> "admin";
            case BULK -> "ingest,backfill";
            case LIVE -> "ingest";
          };
      Files.writeString(
          bundle.getTokenFile(token),
          bundle.runReleaseCommand(
              List.of(
                  "token",
                  "create",
                  directoryOption,
                  "--scope=" + scope,
                  "--subject=" + token.getLabel())));
    }
    if (!keepsKeys) {
      Directories.deleteTree(bundle.getClusterDirectory().resolve("keys"));
    }
  }
}
