package com.caravel.adrollup.export.report;

import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.SerialExecutor;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's report definitions, one {@link StateFile} each. Changes reach the disk in call order.
 * Confined to the event loop.
 */
final class DefinitionFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(DefinitionFiles.class);
  private static final String DIRECTORY = "reports";
  private static final int FORMAT_VERSION = 1;

  private final Disk disk;
  private final SerialExecutor changes;

  DefinitionFiles(NodeEnvironment environment) {
    changes = new SerialExecutor(environment.loop());
    disk = environment.disk();
  }

  /**
   * Passes each stored definition to {@code consumer}, and deletes corrupt files, of which peers
   * have copies.
   */
  void loadDefinitions(Consumer<ReportDefinition> consumer) throws IOException {
    for (String name : disk.list(DIRECTORY)) {
      try {
        ReportDefinition definition = readDefinition(name);
        if (definition.descriptor().id().equals(name)) {
          consumer.accept(definition);
          continue;
        }
      } catch (IOException e) {
        LOGGER.warn("Deleting the unreadable definition of report id={}: {}", name, e.toString());
      }
      disk.delete(getFile(name).path());
    }
  }

  /** Reads a definition. Blocks, and is thread-safe. */
  ReportDefinition readDefinition(String reportId) throws IOException {
    StateFile<ReportDefinition> file = getFile(reportId);
    return file.decode(disk.readAll(file.path()));
  }

  CompletableFuture<?> writeDefinition(ReportDefinition definition) {
    return changes.submitWrite(
        () -> {
          disk.createDirectory(DIRECTORY);
          getFile(definition.descriptor().id()).write(disk, definition);
          return true;
        });
  }

  /** Deletes a definition. If that fails, it is found expired again after the next start. */
  void deleteDefinition(String reportId) {
    var _ =
        changes.submitWrite(
            () -> {
              disk.delete(getFile(reportId).path());
              return true;
            });
  }

  private static StateFile<ReportDefinition> getFile(String reportId) {
    return new StateFile<>(DIRECTORY + "/" + reportId, FORMAT_VERSION, ReportDefinition.class);
  }
}
