package com.caravel.adrollup.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.cli.input.InputOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputOptionsTest {
  @ParameterizedTest
  @CsvSource({"_delta_log/0.json, Delta", ".hoodie/x, Hudi", "metadata/v1.metadata.json, Iceberg"})
  void refusesTablesThatKeepDeletedRows(String marker, String expectedName, @TempDir Path table)
      throws IOException {
    Files.createDirectories(table.resolve(marker).getParent());
    Files.createFile(table.resolve(marker));
    Path file = Files.createFile(Files.createDirectory(table.resolve("data")).resolve("0.parquet"));
    PrintWriter errorOutput = new PrintWriter(Writer.nullWriter());
    for (Path path : List.of(table, file.getParent(), file)) {
      assertThatThrownBy(() -> new InputOptions().findInputs(List.of(path), null, errorOutput))
          .hasMessageContaining(expectedName);
    }
  }

  @Test
  void refusesADirectoryWithADanglingLink(@TempDir Path directory) throws IOException {
    Files.createFile(directory.resolve("a.csv"));
    Files.createSymbolicLink(directory.resolve("b.csv"), directory.resolve("unmounted/b.csv"));
    PrintWriter errorOutput = new PrintWriter(Writer.nullWriter());
    assertThatThrownBy(() -> new InputOptions().findInputs(List.of(directory), null, errorOutput))
        .hasMessageContaining("b.csv does not exist");
  }

  @Test
  void suggestsOptionsInsteadOfHttpParameters() {
    assertThat(InputOptions.nameOptions("list it in ignore_fields, or state null_text as NA"))
        .isEqualTo("list it in --ignore-fields, or state --null-text as NA");
  }
}
