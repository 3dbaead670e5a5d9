package com.caravel.adrollup.cli.schema;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.cli.connection.SchemaReader;
import com.caravel.adrollup.cli.input.InputOptions;
import com.caravel.adrollup.cli.topology.ChangeExecutor;
import com.caravel.adrollup.cli.topology.ChangeOptions;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.control.change.DeclareFields;
import com.caravel.adrollup.ingest.FieldSampler;
import com.caravel.adrollup.ingest.LineError;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.FieldState;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.schema.SchemaDocument;
import com.caravel.adrollup.model.schema.SchemaFile;
import com.caravel.adrollup.model.schema.SchemaRules;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code schema} commands. */
@Command(
    name = "schema",
    description = "Declares your own dimensions, event types, amounts and metrics.")
public final class SchemaCommand {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_SAMPLE_RECORD_COUNT = 50_000;

  @Spec private CommandSpec command;

  @Command(
      name = "apply",
      description = {
        "Adds the fields of a JSON file to the schema. It can be repeated.",
        "It exits with 1 unless every site has confirmed them."
      })
  void applyFile(
      @Parameters(paramLabel = "FILE", description = "The declarations, or - for standard input.")
          Path path,
      @Option(names = "--dry-run", description = "Check the file, list its changes, and make none.")
          boolean isDryRun,
      @Mixin ChangeOptions options)
      throws IOException, InterruptedException {
    SchemaFile file =
        SchemaFile.parseFile(
            path.toString().equals("-")
                ? new String(System.in.readAllBytes(), StandardCharsets.UTF_8)
                : Files.readString(path));
    ChangeExecutor executor = options.createExecutor(DEFAULT_TIMEOUT);
    Topology topology = executor.observeCluster().topology();
    Schema goal =
        SchemaRules.activateFields(SchemaRules.applyFile(topology.schema(), file), file, 0);
    TopologyRules.checkTopology(new TopologyBuilder(topology).setSchema(goal).build());
    PrintWriter output = command.commandLine().getOut();
    List<DeclaredField> oldFields = topology.schema().fields();
    for (int index = 0; index < goal.fields().size(); index++) {
      DeclaredField field = goal.fields().get(index);
      if (index >= oldFields.size() || oldFields.get(index).state() == FieldState.STAGED) {
        if (field.state() != FieldState.STAGED) {
          output.printf("add %s: %s%n", field.name(), describeField(field));
        }
      } else if (!field.equals(oldFields.get(index))) {
        output.printf("change %s: %s%n", field.name(), describeField(field));
      }
    }
    if (goal.equals(topology.schema())) {
      output.println("No changes");
    }
    if (isDryRun) {
      output.println("Dry run; nothing was changed.");
    } else {
      executor.executeChange(new DeclareFields(file));
    }
  }

  @Command(
      name = "show",
      description = "Prints the declared fields as JSON, which 'schema apply' accepts.")
  void showSchema(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
    try (ApiClient client = connection.createCentralClient()) {
      command
          .commandLine()
          .getOut()
          .println(SchemaDocument.writeDocument(SchemaReader.fetchSchema(client)).toPrettyString());
    }
  }

  @Command(
      name = "infer",
      description = {
        "Prints a draft for 'schema apply' from the first records of an event file.",
        "It needs no cluster. Check each guess, because a field never changes its type."
      })
  void inferSchema(
      @Parameters(paramLabel = "FILE", description = "A file in any format that 'load' reads.")
          Path path,
      @Mixin InputOptions input)
      throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new IllegalArgumentException(
          path + " is not a regular file, which infer reads several times");
    }
    FieldSampler.Sample sample;
    try {
      sample =
          FieldSampler.sampleFile(
              input.createReader(Schema.BUILT_IN), path, MAX_SAMPLE_RECORD_COUNT);
    } catch (ServiceException e) {
      throw new IOException(path + ": " + InputOptions.nameOptions(e.getDetail()), e);
    }
    if (sample.validCount() == 0) {
      LineError error = sample.firstError();
      throw new IOException(
          error == null
              ? path + " has no records"
              : "%s has no valid record. Line %d: %s. Pass the options with which 'load' reads it, such as --map and --default."
                  .formatted(path, error.line(), InputOptions.nameOptions(error.detail())));
    }
    command
        .commandLine()
        .getOut()
        .println(
            SchemaDraft.createFile(sample, command.commandLine().getErr()::println)
                .toPrettyString());
  }

  private static String describeField(DeclaredField field) {
    return field.kind().getDescription()
        + (field.definition().isEmpty() ? "" : " (" + field.definition() + ")")
        + (field.rawOnly() ? ", without rollups" : "")
        + (field.isActive() ? "" : ", retired");
  }
}
