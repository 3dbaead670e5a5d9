package com.caravel.adrollup.model.schema;

import static com.caravel.adrollup.model.schema.SchemaErrors.createInvalidError;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.query.FieldNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Derives one {@link Schema} from another, and refuses what would change a field's meaning. */
public final class SchemaRules {
  public static final int MAX_METRIC_COUNT = 128;

  /** PostgreSQL truncates an identifier after 63 bytes. */
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,62}");

  /** The prefix of a comparison's columns. */
  private static final String PREVIOUS_PREFIX = "previous_";

  /** The names in events and answers, apart from those of {@link FieldNames}. */
  private static final List<String> RESERVED_NAMES =
      List.of(
          "event_id",
          "event_time",
          "revision",
          "void",
          "reason",
          "saved_at",
          "event_count",
          "declared",
          "advertiser_name",
          "campaign_name",
          "ad_group_name",
          "creative_name",
          "completeness",
          "row_type",
          "constructor",
          "previous",
          "others",
          "minute",
          "quarter_hour",
          "year");

  private static final Set<String> BUILT_IN_NAMES = Set.copyOf(listBuiltInOwners().keySet());

  private SchemaRules() {}

  /**
   * Returns schema with the entries of file. New fields are staged. Throws {@code invalid_schema}.
   */
  public static Schema applyFile(Schema schema, SchemaFile file) {
    List<DeclaredField> fields = new ArrayList<>(schema.fields());
    for (SchemaFile.Entry entry : file.entries()) {
      DeclaredField existing =
          schema.fields().stream()
              .filter(field -> isDeclaredBy(field, entry))
              .findFirst()
              .orElse(null);
      if (existing == null) {
        fields.add(createField(entry, fields));
      } else {
        fields.set(fields.indexOf(existing), updateField(existing, entry));
      }
    }
    Schema result = new Schema(fields);
    checkNames(result);
    var _ = FieldNames.of(result);
    return result;
  }

  /** Returns schema with those staged fields active that file has. */
  public static Schema activateFields(Schema schema, SchemaFile file, long nowMs) {
    List<DeclaredField> fields = new ArrayList<>(schema.fields());
    for (SchemaFile.Entry entry : file.entries()) {
      fields.replaceAll(
          field ->
              isDeclaredBy(field, entry) && field.state() == FieldState.STAGED
                  ? field.withState(
                      Boolean.TRUE.equals(entry.retired()) ? FieldState.RETIRED : FieldState.ACTIVE,
                      nowMs)
                  : field);
    }
    return new Schema(fields);
  }

  /** Returns the schema that json declares in a new cluster, as of nowMs. */
  public static Schema createSchema(String json, long nowMs) {
    SchemaFile file = SchemaFile.parseFile(json);
    return activateFields(applyFile(Schema.BUILT_IN, file), file, nowMs);
  }

  /** Throws {@code invalid_schema} unless successor gives each number of schema its meaning. */
  public static void checkSuccessor(Schema schema, Schema successor) {
    for (DeclaredField field : schema.fields()) {
      if (successor.fields().stream().noneMatch(field::hasSameMeaning)) {
        throw createInvalidError(
            "'%s' is %s with number=%d in stored events, and must stay so"
                .formatted(field.name(), field.kind().getDescription(), field.number()));
      }
    }
  }

  static boolean isBuiltInName(String name) {
    return BUILT_IN_NAMES.contains(normalizeName(name));
  }

  private static boolean isDeclaredBy(DeclaredField field, SchemaFile.Entry entry) {
    return field.name().equals(entry.name())
        && (field.kind() == FieldKind.EVENT_TYPE) == (entry.kind() == FieldKind.EVENT_TYPE);
  }

  private static DeclaredField createField(SchemaFile.Entry entry, List<DeclaredField> fields) {
    FieldKind kind = entry.kind();
    int number =
        switch (kind) {
          case STRING, INTEGER ->
              assignNumber(
                  entry,
                  fields,
                  FieldKind::isDimension,
                  DimensionGroup.COUNT,
                  DimensionGroup.MAX_COUNT,
                  "dimensions");
          case EVENT_TYPE ->
              assignNumber(
                  entry,
                  fields,
                  kind::equals,
                  EventType.BUILT_IN_COUNT,
                  EventType.MAX_COUNT,
                  "event types");
          case MONEY, QUANTITY ->
              assignNumber(
                  entry,
                  fields,
                  FieldKind::isAmount,
                  Measure.BUILT_IN_AMOUNT_COUNT,
                  Measure.MAX_AMOUNT_COUNT,
                  "amounts");
          case METRIC -> assignNumber(entry, fields, kind::equals, 0, MAX_METRIC_COUNT, "metrics");
        };
    return new DeclaredField(
        entry.name(),
        kind,
        number,
        entry.definition(),
        Boolean.FALSE.equals(entry.rollup()),
        FieldState.STAGED,
        0);
  }

  /** Returns the next number in [start, end) for a field of kinds. */
  private static int assignNumber(
      SchemaFile.Entry entry,
      List<DeclaredField> fields,
      Predicate<FieldKind> kinds,
      int start,
      int end,
      String noun) {
    int number = start + (int) fields.stream().map(DeclaredField::kind).filter(kinds).count();
    if (number >= end) {
      throw createInvalidError(
          "'%s' exceeds the limit of %d declared %s, which includes retired ones"
              .formatted(entry.name(), end - start, noun));
    }
    return number;
  }

  private static DeclaredField updateField(DeclaredField field, SchemaFile.Entry entry) {
    if (field.kind() != entry.kind()) {
      throw createInvalidError(
          "'%s' is %s, and cannot become %s. A field never changes its type; use another name"
              .formatted(
                  field.name(), field.kind().getDescription(), entry.kind().getDescription()));
    }
    if (!field
        .definition()
        .replaceAll("\\s", "")
        .equals(entry.definition().replaceAll("\\s", ""))) {
      throw createInvalidError(
          "'%s' has the %s '%s', which cannot become '%s'. A field never changes its meaning; use another name"
              .formatted(
                  field.name(),
                  field.kind() == FieldKind.METRIC ? "formula" : "metric",
                  field.definition(),
                  entry.definition()));
    }
    Boolean retired = entry.retired();
    Boolean rollup = entry.rollup();
    return new DeclaredField(
        field.name(),
        field.kind(),
        field.number(),
        field.definition(),
        rollup == null ? field.rawOnly() : !rollup,
        retired == null || field.state() == FieldState.STAGED
            ? field.state()
            : retired ? FieldState.RETIRED : FieldState.ACTIVE,
        field.declaredAtMs());
  }

  private static void checkNames(Schema schema) {
    Map<String, String> owners = listBuiltInOwners();
    Map<String, String> typeOwners = new HashMap<>();
    EventType.BUILT_IN.forEach(
        type -> typeOwners.put(type.getApiName(), "the built-in type '" + type + "'"));
    for (DeclaredField field : schema.fields()) {
      String owner = "'%s' (%s)".formatted(field.name(), field.kind().getDescription());
      if (field.kind() == FieldKind.EVENT_TYPE) {
        claimName(field.name(), owner, typeOwners);
        claimName(
            field.definition(),
            "'%s' (the count of the type '%s')".formatted(field.definition(), field.name()),
            owners);
      } else {
        claimName(field.name(), owner, owners);
      }
    }
  }

  private static void claimName(String name, String owner, Map<String, String> owners) {
    if (!NAME.matcher(name).matches() || name.startsWith(PREVIOUS_PREFIX)) {
      throw createInvalidError(
          "the name of %s must be a lower-case ASCII letter and up to 62 more letters, digits or underscores, and not start with '%s'"
              .formatted(owner, PREVIOUS_PREFIX));
    }
    String previousOwner = owners.putIfAbsent(normalizeName(name), owner);
    if (previousOwner != null) {
      throw createInvalidError("the name of %s collides with %s".formatted(owner, previousOwner));
    }
  }

  private static Map<String, String> listBuiltInOwners() {
    FieldNames names = FieldNames.of(Schema.BUILT_IN);
    Map<String, String> owners = new HashMap<>();
    Stream.of(RESERVED_NAMES, names.getGroupKeys().keySet(), names.getMetrics().keySet())
        .flatMap(Collection::stream)
        .forEach(name -> owners.put(normalizeName(name), "the built-in field '" + name + "'"));
    return owners;
  }

  /** A CSV header matches a name without regard to its underscores. */
  private static String normalizeName(String name) {
    return name.replace("_", "");
  }
}
