package com.caravel.adrollup.cli.schema;

import com.caravel.adrollup.cli.input.InputOptions;
import com.caravel.adrollup.ingest.FieldSampler;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.schema.SchemaDocument;
import com.caravel.adrollup.model.schema.SchemaRules;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigInteger;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** A file for {@code schema apply}, guessed from the names and values in a sample of events. */
final class SchemaDraft {
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d{0,18}");
  private static final Pattern FRACTION = Pattern.compile("-?\\d+\\.\\d+(?:[Ee][-+]?\\d+)?");
  private static final Pattern MONEY_NAME = Pattern.compile(".*_micros");
  private static final Pattern QUANTITY_NAME =
      Pattern.compile("(?:.*_)?(?:ms|millis|seconds|bytes|count|quantity|duration)");
  private static final Pattern PERSONAL_NAME =
      Pattern.compile(
          "(?:.*_)?(?:ip|email|cookie|idfa|gaid|ifa|(?:user|device|visitor|cookie)_id)(?:_.*)?");

  /** A dimension stays out of rollups if this many values make up most of its sample. */
  private static final int MIN_RAW_ONLY_VALUE_COUNT = 1_000;

  private final ObjectNode file = SchemaDocument.writeFile(Schema.BUILT_IN);
  private final Consumer<String> noteHandler;

  private SchemaDraft(Consumer<String> noteHandler) {
    this.noteHandler = noteHandler;
  }

  /** Returns the draft. noteHandler receives what was left out, and what to check. */
  static ObjectNode createFile(FieldSampler.Sample sample, Consumer<String> noteHandler) {
    SchemaDraft draft = new SchemaDraft(noteHandler);
    sample.valueCountsByField().forEach(draft::addField);
    for (String type : sample.typeNames()) {
      draft.addEntry(
          "event_types",
          type,
          type,
          Json.MAPPER
              .createObjectNode()
              .put("metric", type + (type.endsWith("s") ? "_events" : "s")));
    }
    sample.problemsByField().forEach((name, problem) -> draft.noteOmission(name, "it " + problem));
    if (sample.firstError() != null) {
      noteHandler.accept(
          "Invalid records were skipped. The first is on line %d: %s"
              .formatted(
                  sample.firstError().line(),
                  InputOptions.nameOptions(sample.firstError().detail())));
    }
    return draft.file;
  }

  private void addField(String inputName, Map<String, Integer> valueCounts) {
    String name =
        inputName
            .replaceAll("(?<=[a-z0-9])(?=[A-Z])", "_")
            .toLowerCase(Locale.ROOT)
            .replaceAll("[^a-z0-9]+", "_")
            .replaceAll("^_|_$", "");
    Set<String> values = valueCounts.keySet();
    boolean areIntegers = !values.isEmpty() && values.stream().allMatch(SchemaDraft::isInteger);
    boolean isMoney = MONEY_NAME.matcher(name).matches();
    boolean isVersion = name.contains("version");
    ObjectNode entry = Json.MAPPER.createObjectNode();
    if (PERSONAL_NAME.matcher(name).matches()) {
      noteOmission(inputName, "it may identify a person, whose events could not be erased");
    } else if (values.isEmpty() && !isMoney) {
      noteOmission(inputName, "the sample has no value of it");
    } else if (!areIntegers
        && !isVersion
        && !values.isEmpty()
        && values.stream()
            .allMatch(value -> isInteger(value) || FRACTION.matcher(value).matches())) {
      noteOmission(inputName, "it has fractions, but an amount is an integer, such as micros");
    } else if ((areIntegers || values.isEmpty())
        && (isMoney
            || QUANTITY_NAME.matcher(name).matches()
            || values.stream().anyMatch(value -> value.startsWith("-")))) {
      addEntry("amounts", inputName, name, entry.put("money", isMoney));
    } else {
      entry.put("type", areIntegers && !isVersion ? "integer" : "string");
      int valueCount = valueCounts.values().stream().mapToInt(Integer::intValue).sum();
      if (values.size() >= MIN_RAW_ONLY_VALUE_COUNT && 2 * values.size() > valueCount) {
        entry.put("rollup", false);
      }
      addEntry("dimensions", inputName, name, entry);
    }
  }

  /** Adds entry unless the schema's rules refuse it. */
  private void addEntry(String section, String inputName, String name, ObjectNode entry) {
    ObjectNode entries = file.withObjectProperty(section);
    if (entries.putIfAbsent(name, entry) != null) {
      noteOmission(inputName, "another field has the name " + name);
      return;
    }
    try {
      var _ = SchemaRules.createSchema(file.toString(), 0);
      if (!name.equals(inputName)) {
        noteHandler.accept("Load '%s' with --map '%s=%s'.".formatted(inputName, inputName, name));
      }
    } catch (ServiceException e) {
      entries.remove(name);
      noteOmission(inputName, e.getDetail());
    }
  }

  private void noteOmission(String inputName, String reason) {
    noteHandler.accept(
        "'%s' is left out: %s. Load with --ignore-fields or --map.".formatted(inputName, reason));
  }

  private static boolean isInteger(String value) {
    return INTEGER.matcher(value).matches() && new BigInteger(value).bitLength() < Long.SIZE;
  }
}
