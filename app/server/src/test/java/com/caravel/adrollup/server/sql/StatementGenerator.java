package com.caravel.adrollup.server.sql;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Expands a grammar into random statements over {@code events}. A statement has LIMIT or a window
 * only under a total order, so it has one right answer.
 */
final class StatementGenerator {
  private static final Pattern SYMBOL = Pattern.compile("<([A-Z_]+)>");
  private static final Map<String, List<String>> RULES = readRules();

  private final Random random;

  StatementGenerator(long seed) {
    random = new Random(seed);
    var _ = random.nextLong();
  }

  String expandSymbol(String symbol) {
    return switch (symbol) {
      case "COUNTRY" -> quoteText(SqlCluster.pick(random, SqlCluster.COUNTRIES));
      case "PUBLISHER" -> quoteText(SqlCluster.pick(random, SqlCluster.PUBLISHERS));
      case "LOCAL" -> {
        long stepMs =
            SqlCluster.pick(random, List.of(1L, 60_000L, 900_000L, 3_600_000L, 86_400_000L));
        yield quoteText(
            SqlCluster.pick(random, SqlCluster.BUSY_TIMES)
                .plusMillis(stepMs * random.nextInt(-3, 13))
                .toString()
                .replace("Z", ""));
      }
      default ->
          SYMBOL
              .matcher(SqlCluster.pick(random, Objects.requireNonNull(RULES.get(symbol), symbol)))
              .replaceAll(match -> Matcher.quoteReplacement(expandSymbol(match.group(1))));
    };
  }

  private static String quoteText(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  /** Returns the lines of a resource, without comments. */
  static List<String> readLines(String name) {
    try (InputStream input = StatementGenerator.class.getResourceAsStream(name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("--"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Map<String, List<String>> readRules() {
    Map<String, List<String>> rules = new HashMap<>();
    List<String> alternatives = new ArrayList<>();
    for (String line : readLines("grammar.txt")) {
      if (line.startsWith(" ")) {
        alternatives.addAll(List.of(line.strip().split(" ; ", -1)));
      } else {
        alternatives = rules.computeIfAbsent(line, _ -> new ArrayList<>());
      }
    }
    return rules;
  }
}
