package com.caravel.adrollup.cli;

import com.caravel.adrollup.cli.admin.CatalogCommand;
import com.caravel.adrollup.cli.admin.CertificateCommand;
import com.caravel.adrollup.cli.admin.InitCommand;
import com.caravel.adrollup.cli.admin.NodeCommand;
import com.caravel.adrollup.cli.admin.SettingsCommand;
import com.caravel.adrollup.cli.admin.TokenCommand;
import com.caravel.adrollup.cli.backup.BackupCommand;
import com.caravel.adrollup.cli.backup.RetentionCommand;
import com.caravel.adrollup.cli.billing.ReconcileCommand;
import com.caravel.adrollup.cli.billing.StatementCommand;
import com.caravel.adrollup.cli.correct.CorrectCommand;
import com.caravel.adrollup.cli.demo.DemoCommand;
import com.caravel.adrollup.cli.export.ChangesCommand;
import com.caravel.adrollup.cli.export.RawCommand;
import com.caravel.adrollup.cli.export.ReportCommand;
import com.caravel.adrollup.cli.load.KafkaSourceCommand;
import com.caravel.adrollup.cli.load.LoadCommand;
import com.caravel.adrollup.cli.local.LocalCommand;
import com.caravel.adrollup.cli.query.QueryCommand;
import com.caravel.adrollup.cli.query.SqlCommand;
import com.caravel.adrollup.cli.schema.SchemaCommand;
import com.caravel.adrollup.cli.status.QueriesCommand;
import com.caravel.adrollup.cli.status.StatusCommand;
import com.caravel.adrollup.cli.topology.SiteCommand;
import com.caravel.adrollup.cli.topology.TopologyCommand;
import com.caravel.adrollup.model.NativeLibraries;
import com.caravel.adrollup.model.settings.Units;
import com.caravel.adrollup.transport.Futures;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code adrollup} command. */
@Command(
    name = "adrollup",
    description = "Carries ad events from several sites into exact reports.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    versionProvider = VersionProvider.class,
    usageHelpWidth = 100,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {"0:Success", "1:The operation failed", "2:Invalid arguments"})
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          LocalCommand.class,
          QueryCommand.class,
          SqlCommand.class,
          ReportCommand.class,
          RawCommand.class,
          ChangesCommand.class,
          ReconcileCommand.class,
          StatementCommand.class,
          CorrectCommand.class,
          InitCommand.class,
          NodeCommand.class,
          TokenCommand.class,
          CatalogCommand.class,
          SchemaCommand.class,
          CertificateCommand.class,
          StatusCommand.class,
          QueriesCommand.class,
          SiteCommand.class,
          SettingsCommand.class,
          TopologyCommand.class,
          BackupCommand.class,
          RetentionCommand.class,
          LoadCommand.class,
          KafkaSourceCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    NativeLibraries.selectInstalledCopies();
    int exitCode = runCommand(arguments);
    // PrintStream hides write errors, so a full disk would leave a truncated file and exit code 0.
    if (exitCode == CommandLine.ExitCode.OK && System.out.checkError()) {
      System.err.println("adrollup: Cannot write everything to standard output");
      exitCode = CommandLine.ExitCode.SOFTWARE;
    }
    System.exit(exitCode);
  }

  /** Runs {@code adrollup} with arguments in this process, and returns the exit code. */
  public static int runCommand(String... arguments) {
    for (String argument : arguments) {
      // The JVM replaces what the locale cannot decode, so a filter would silently match nothing.
      if (argument.contains("\uFFFD")) {
        System.err.printf(
            "adrollup: The argument '%s' is not text in the locale's encoding; set LC_ALL=C.UTF-8%n",
            argument);
        return CommandLine.ExitCode.USAGE;
      }
    }
    CommandLine root = new CommandLine(new Main());
    // Reading the options of every subcommand would double the start-up time of a short command.
    for (Class<?> subcommand : SUBCOMMANDS) {
      if (arguments.length > 0
          && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
        return configureParser(root.addSubcommand(subcommand)).execute(arguments);
      }
    }
    return createRootCommandLine().execute(arguments);
  }

  /** Returns the parser of all commands. */
  public static CommandLine createRootCommandLine() {
    CommandLine root = new CommandLine(new Main());
    SUBCOMMANDS.forEach(root::addSubcommand);
    return configureParser(root.addSubcommand(CommandLine.HelpCommand.class));
  }

  /** Returns a parser for command that prints expected failures as one line. */
  public static CommandLine createCommandLine(Object command) {
    return configureParser(new CommandLine(command));
  }

  private static CommandLine configureParser(CommandLine parser) {
    return parser
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .registerConverter(Duration.class, Main::parseDuration)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler(
            (failure, commandLine, _) -> reportFailure(failure, commandLine.getErr()));
  }

  private static Duration parseDuration(String text) {
    try {
      return Units.parseDuration(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  /** Omits the list of options, which would scroll the error off the screen. */
  private static int reportUsageError(CommandLine.ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    PrintWriter errorOutput = command.getErr();
    errorOutput.println("adrollup: " + failure.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(failure, errorOutput);
    if (command.getSubcommands().isEmpty()) {
      errorOutput.printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    } else {
      errorOutput.printf("Commands:%n%s", command.getHelp().commandList());
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Throwable failure, PrintWriter errorOutput) {
    switch (Futures.unwrap(failure)) {
      case UncheckedIOException wrapper when wrapper.getCause() != null ->
          reportFailure(Objects.requireNonNull(wrapper.getCause()), errorOutput);
      case NoSuchFileException missing ->
          errorOutput.println("adrollup: no such file: " + missing.getMessage());
      case FileAlreadyExistsException existing ->
          errorOutput.println("adrollup: a file already exists at " + existing.getMessage());
      case FileSystemException other -> errorOutput.println("adrollup: " + other);
      case Throwable cause when isExpected(cause) ->
          errorOutput.println("adrollup: " + cause.getMessage());
      case Throwable cause -> cause.printStackTrace(errorOutput);
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  private static boolean isExpected(Throwable failure) {
    boolean declaredByProduct =
        failure.getClass().getPackageName().startsWith("com.caravel.adrollup");
    return failure.getMessage() != null
        && (declaredByProduct
            || failure instanceof IOException
            || failure instanceof IllegalArgumentException);
  }
}
