package com.caravel.adrollup.benchmarks.load;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.workload.WideSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Declares the fields of the wide data set. */
public final class WideCluster {
  private WideCluster() {}

  /** Applies the schema to the running local cluster in directory. */
  public static void declareFields(Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("schema.json"), WideSchema.createFile().toString());
    if (Main.runCommand(
            "schema",
            "apply",
            file.toString(),
            "--data-dir",
            directory.toString(),
            "--timeout",
            "5m")
        != 0) {
      throw new IOException("Cannot apply " + file);
    }
  }
}
