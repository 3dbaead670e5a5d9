package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.FieldKind;
import com.caravel.adrollup.model.schema.FieldState;
import com.caravel.adrollup.model.schema.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Collects the values of the fields and the names of the types that a file has beyond the built-in
 * ones. It reads the start of the file repeatedly, each time accepting what the last pass rejected,
 * so that every format and option works as in a load.
 */
public final class FieldSampler implements EventSink {
  private static final int MAX_FIELD_COUNT =
      InputSchema.MAX_FIELD_COUNT - EventField.BUILT_IN.size();
  private static final int MAX_TYPE_COUNT = EventType.MAX_COUNT - EventType.BUILT_IN_COUNT;

  /**
   * The name exempts a sampled field from the check for integers that have passed through floats.
   */
  private static final String FIELD_PREFIX = "sampled_version_";

  private static final Pattern UNKNOWN_TYPE =
      Pattern.compile("type is '([A-Za-z]\\w*)'; expected .*");
  private static final Pattern INVALID_FIELD = Pattern.compile(FIELD_PREFIX + "(\\d+) (.*)");

  /**
   * What the first records have.
   *
   * @param validCount the number of those that a load would accept with the declarations
   * @param valueCountsByField by input name, how often each value occurs
   * @param problemsByField why a field is left out
   * @param firstError that of the first record that stays invalid, or null
   */
  public record Sample(
      long validCount,
      Map<String, Map<String, Integer>> valueCountsByField,
      List<String> typeNames,
      Map<String, String> problemsByField,
      @Nullable LineError firstError) {}

  private final long maxRecordCount;
  private final Map<String, Map<String, Integer>> valueCountsByField = new LinkedHashMap<>();
  private final Map<String, String> problemsByField = new LinkedHashMap<>();
  private final Set<String> typeNames = new LinkedHashSet<>();
  private List<String> sampledNames = List.of();
  private @Nullable LineError firstError;
  private long recordCount;
  private long validCount;
  private boolean hasDiscovery;

  private FieldSampler(long maxRecordCount) {
    this.maxRecordCount = maxRecordCount;
  }

  /** Samples up to maxRecordCount records of file with reader, which has the built-in schema. */
  public static Sample sampleFile(EventFiles reader, Path file, long maxRecordCount)
      throws IOException {
    FieldSampler sampler = new FieldSampler(maxRecordCount);
    do {
      try {
        reader
            .withOptions(sampler.startPass(reader.getOptions()))
            .readEvents(Files.newInputStream(file), file, sampler, _ -> {});
      } catch (CancellationException _) {
        // The pass has reached maxRecordCount.
      } catch (ServiceException e) {
        if (!sampler.hasDiscovery) {
          throw e;
        }
      }
    } while (sampler.hasDiscovery);
    return new Sample(
        sampler.validCount,
        sampler.valueCountsByField,
        List.copyOf(sampler.typeNames),
        sampler.problemsByField,
        sampler.firstError);
  }

  @Override
  public void noteUnknownField(String name) {
    if (valueCountsByField.containsKey(name)) {
      return;
    }
    if (valueCountsByField.size() < MAX_FIELD_COUNT) {
      valueCountsByField.put(name, new HashMap<>());
      hasDiscovery = true;
    } else if (problemsByField.size() < MAX_FIELD_COUNT) {
      excludeField(name, "exceeds the limit of " + MAX_FIELD_COUNT + " dimensions and amounts");
    }
  }

  @Override
  public void acceptEvent(long line, EventRecord event) {
    List<EventField> fields = event.getSchema().listDeclaredFields();
    for (int index = 0; index < fields.size(); index++) {
      Map<String, Integer> counts = valueCountsByField.get(sampledNames.get(index));
      if (counts != null && event.hasValue(fields.get(index))) {
        counts.merge(event.getString(fields.get(index)), 1, Integer::sum);
      }
    }
    validCount++;
    countRecord();
  }

  @Override
  public void rejectRecord(LineError error, Supplier<String> recordText) {
    Matcher type = UNKNOWN_TYPE.matcher(error.detail());
    Matcher field = INVALID_FIELD.matcher(error.detail());
    if (type.matches() && typeNames.size() < MAX_TYPE_COUNT) {
      hasDiscovery |= typeNames.add(type.group(1).toLowerCase(Locale.ROOT));
    } else if (field.matches() && !error.code().equals("unterminated_row")) {
      excludeField(sampledNames.get(Integer.parseInt(field.group(1))), field.group(2));
    } else if (firstError == null) {
      firstError = error;
    }
    countRecord();
  }

  private void excludeField(String name, String problem) {
    valueCountsByField.remove(name);
    hasDiscovery |= problemsByField.putIfAbsent(name, problem) == null;
  }

  private void countRecord() {
    if (++recordCount >= maxRecordCount) {
      throw new CancellationException();
    }
  }

  /** Returns base with a string field for each name so far. No value reaches a batch. */
  private ReadOptions startPass(ReadOptions base) {
    hasDiscovery = false;
    recordCount = 0;
    validCount = 0;
    firstError = null;
    valueCountsByField.values().forEach(Map::clear);
    sampledNames = List.copyOf(valueCountsByField.keySet());
    List<DeclaredField> fields = new ArrayList<>();
    for (int index = 0; index < sampledNames.size(); index++) {
      fields.add(createField(FIELD_PREFIX + index, FieldKind.STRING, DimensionGroup.COUNT));
    }
    int typeCode = EventType.BUILT_IN_COUNT;
    for (String name : typeNames) {
      fields.add(createField(name, FieldKind.EVENT_TYPE, typeCode++));
    }
    InputSchema schema = InputSchema.of(new Schema(fields));
    Map<String, EventField> sources = new LinkedHashMap<>(base.fieldsBySourceName());
    for (int index = 0; index < sampledNames.size(); index++) {
      sources.put(sampledNames.get(index), schema.listDeclaredFields().get(index));
    }
    Set<String> ignoredFields = new HashSet<>(base.ignoredFields());
    ignoredFields.addAll(problemsByField.keySet());
    return new ReadOptions(
        ignoredFields,
        sources,
        base.defaultValues(),
        base.timeZone(),
        base.dateOrder(),
        base.nullText(),
        base.quoting(),
        base.lineEnding(),
        base.columnNames(),
        base.conversions(),
        schema);
  }

  private static DeclaredField createField(String name, FieldKind kind, int number) {
    return new DeclaredField(name, kind, number, "", false, FieldState.ACTIVE, 0);
  }
}
