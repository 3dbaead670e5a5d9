package com.caravel.adrollup.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Checks each module's pom.xml against the order of the table in docs/architecture.md. */
class ModuleDependencyTest {
  private static final Path PROJECT_DIRECTORY = Path.of("../..");

  @Test
  void modulesDependOnlyOnEarlierModules() throws IOException {
    List<String> documentedOrder = findMatches("docs/architecture.md", "(?m)^\\| `(\\w+)` \\|");
    List<String> directories = findMatches("pom.xml", "<module>([^<]+)</module>");
    assertThat(directories).isNotEmpty();
    for (String directory : directories) {
      String module = Path.of(directory).getFileName().toString();
      assertThat(documentedOrder).contains(module);
      assertThat(
              findMatches(
                  directory + "/pom.xml",
                  "<dependency>\\s*<groupId>[^<]*</groupId>\\s*<artifactId>adrollup-(\\w+)<"))
          .as("dependencies of %s", module)
          .isSubsetOf(documentedOrder.subList(0, documentedOrder.indexOf(module)));
      assertThat(findMatches(directory + "/pom.xml", "<artifactId>(netty-codec-http)").isEmpty())
          .as("%s has no HTTP server", module)
          .isEqualTo(!module.equals("server"));
    }
  }

  private static List<String> findMatches(String file, String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(PROJECT_DIRECTORY.resolve(file)))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
