package com.caravel.adrollup.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the links and indexes of the manual and the journal. */
class ManualTest {
  private static final Path PROJECT_DIRECTORY = Path.of("../..").toAbsolutePath().normalize();
  private static final String LINK = "\\]\\((?!https?:)([^)\\s]+)\\)";

  @Test
  void journalIndexListsEveryDecision() throws IOException {
    assertThat(findMatches(PROJECT_DIRECTORY.resolve("journal/README.md"), LINK))
        .containsAll(listPageNames("journal").filter(name -> !name.equals("README.md")).toList());
  }

  @Test
  void readmeListsEveryPage() throws IOException {
    assertThat(findMatches(PROJECT_DIRECTORY.resolve("README.md"), "\\]\\(docs/([^)#]+)"))
        .containsAll(listPageNames("docs").toList());
  }

  @Test
  void everyLinkHasATarget() throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (String directory : List.of(".", "docs", "journal", "journal/bugs")) {
      for (String name : listPageNames(directory).toList()) {
        Path page = PROJECT_DIRECTORY.resolve(directory).resolve(name);
        for (String link : findMatches(page, LINK)) {
          String[] parts = link.split("#", 2);
          Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
          if (!Files.exists(target)
              || (parts.length == 2 && !listAnchors(target).contains(parts[1]))) {
            brokenLinks.add("%s/%s: %s".formatted(directory, name, link));
          }
        }
      }
    }
    assertThat(brokenLinks).isEmpty();
  }

  @Test
  void codeNamesOnlyExistingPages() throws IOException {
    for (Path source : listSources()) {
      for (String page : findMatches(source, "\\b((?:docs|journal)/[a-z0-9/-]+\\.md)")) {
        assertThat(PROJECT_DIRECTORY.resolve(page)).as("named in %s", source).exists();
      }
    }
  }

  @Test
  void codeTourNamesOnlyExistingClasses() throws IOException {
    List<String> classNames =
        findMatches(PROJECT_DIRECTORY.resolve("docs/code-tour.md"), "`([A-Z][a-z]\\w+)`");

    assertThat(classNames)
        .isNotEmpty()
        .isSubsetOf(
            listSources().stream()
                .map(source -> source.getFileName().toString().replace(".java", ""))
                .toList());
  }

  private static Stream<String> listPageNames(String directory) throws IOException {
    try (Stream<Path> files = Files.list(PROJECT_DIRECTORY.resolve(directory))) {
      List<String> names =
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.endsWith(".md"))
              .toList();
      assertThat(names).isNotEmpty();
      return names.stream();
    }
  }

  private static List<Path> listSources() throws IOException {
    List<Path> sources = new ArrayList<>();
    for (String module : findMatches(PROJECT_DIRECTORY.resolve("pom.xml"), "<module>([^<]+)<")) {
      try (Stream<Path> files = Files.walk(PROJECT_DIRECTORY.resolve(module).resolve("src"))) {
        files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
      }
    }
    return sources;
  }

  /** Derives the anchors from the headings, as GitHub does. */
  private static List<String> listAnchors(Path page) throws IOException {
    return findMatches(page, "(?m)^#+ (.+)$").stream()
        .map(heading -> heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", ""))
        .map(heading -> heading.replace(' ', '-'))
        .toList();
  }

  private static List<String> findMatches(Path file, String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(file))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
