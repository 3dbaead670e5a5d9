package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.batch.NamedBatch;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.FieldKind;
import com.caravel.adrollup.model.schema.FieldState;
import com.caravel.adrollup.model.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The fields and types that input may have under one {@link Schema}. Immutable. */
public final class InputSchema {
  public static final InputSchema BUILT_IN = new InputSchema(Schema.BUILT_IN);

  /** The code of a record that has a staged field or type. Its request can be repeated. */
  static final String OUTDATED_CODE = "schema_outdated";

  static final int MAX_FIELD_COUNT =
      EventField.BUILT_IN.size()
          + (DimensionGroup.MAX_COUNT - DimensionGroup.COUNT)
          + (Measure.MAX_AMOUNT_COUNT - Measure.BUILT_IN_AMOUNT_COUNT);

  private static volatile InputSchema lastInstance = BUILT_IN;

  private final Schema schema;

  /** In the order of their indexes. */
  private final List<EventField> fields;

  private final Map<String, EventField> fieldsByNormalizedName = new HashMap<>();
  private final List<EventField> stagedFields = new ArrayList<>();
  private final List<String> typeNamesByCode;
  private final char[][] typeCharsByCode;
  private final int stagedTypeMask;

  private InputSchema(Schema schema) {
    this.schema = schema;
    List<EventField> allFields = new ArrayList<>(EventField.BUILT_IN);
    for (DeclaredField declaration :
        schema.selectFields(kind -> kind.isDimension() || kind.isAmount())) {
      allFields.add(new EventField(allFields.size(), declaration));
      if (declaration.state() == FieldState.STAGED) {
        stagedFields.add(allFields.getLast());
      }
    }
    fields = List.copyOf(allFields);
    fields.forEach(
        field ->
            fieldsByNormalizedName.put(InputColumn.normalizeName(field.getFieldName()), field));
    List<DeclaredField> types = schema.selectFields(FieldKind.EVENT_TYPE::equals);
    typeNamesByCode =
        IntStream.range(0, EventType.BUILT_IN_COUNT + types.size())
            .mapToObj(code -> schema.getTypeName(EventType.fromCode(code)))
            .toList();
    typeCharsByCode = typeNamesByCode.stream().map(String::toCharArray).toArray(char[][]::new);
    stagedTypeMask =
        types.stream()
            .filter(type -> type.state() == FieldState.STAGED)
            .mapToInt(type -> 1 << type.number())
            .sum();
  }

  /** Returns the input of a site, which refuses staged fields. Repeated calls share an instance. */
  public static InputSchema of(Schema schema) {
    InputSchema instance = schema.isEmpty() ? BUILT_IN : lastInstance;
    if (!instance.schema.equals(schema)) {
      instance = new InputSchema(schema);
      lastInstance = instance;
    }
    return instance;
  }

  /** Returns the input of a tool that forwards events, which leaves staged fields to the site. */
  public static InputSchema createUnrestricted(Schema schema) {
    return of(schema.activateFields(FieldState.STAGED));
  }

  public Schema getSchema() {
    return schema;
  }

  /** Returns the declared dimensions and amounts, in any state. */
  public List<EventField> listDeclaredFields() {
    return fields.subList(EventField.BUILT_IN.size(), fields.size());
  }

  public Optional<EventField> findField(String fieldName) {
    return Optional.ofNullable(findColumn(fieldName))
        .filter(field -> field.getFieldName().equals(fieldName));
  }

  public String getTypeName(int typeCode) {
    return typeNamesByCode.get(typeCode);
  }

  /** Returns the number of the declared field with that name and kind, unless it is staged. */
  OptionalInt findNumber(NamedBatch.Field named) {
    return schema.fields().stream()
        .filter(field -> field.state() != FieldState.STAGED)
        .filter(field -> NamedBatch.Field.fromDeclaration(field).equals(Optional.of(named)))
        .mapToInt(DeclaredField::number)
        .findFirst();
  }

  /** Returns all fields in the order of their indexes. */
  List<EventField> getFields() {
    return fields;
  }

  /** Returns the field that a column's name stands for, in any spelling, or null. */
  @Nullable EventField findColumn(String name) {
    return fieldsByNormalizedName.get(InputColumn.normalizeName(name));
  }

  /** Returns the code of the type that text[start, end) names. */
  int parseType(char[] text, int start, int end) throws InvalidValueException {
    for (int code = 0; code < typeCharsByCode.length; code++) {
      if (Arrays.equals(typeCharsByCode[code], 0, typeCharsByCode[code].length, text, start, end)) {
        return code;
      }
    }
    throw createTypeError();
  }

  InvalidValueException createTypeError() {
    return new InvalidValueException(
        "invalid_value",
        "expected %s or %s"
            .formatted(
                String.join(", ", typeNamesByCode.subList(0, typeNamesByCode.size() - 1)),
                typeNamesByCode.getLast()));
  }

  /** Returns whether text is the start of a longer type's name, as video is of video_end. */
  boolean isTypePrefix(String text) {
    String prefix = text.strip().toLowerCase(Locale.ROOT);
    return typeNamesByCode.stream()
        .anyMatch(name -> name.length() > prefix.length() && name.startsWith(prefix));
  }

  /** Returns the error of event if it has a staged type or field, and otherwise null. */
  @Nullable Rejection checkStagedFields(EventRecord event) {
    int typeCode = (int) event.getLong(EventField.TYPE);
    if ((stagedTypeMask & (1 << typeCode)) != 0) {
      return new Rejection(OUTDATED_CODE, "the type '" + getTypeName(typeCode) + "'");
    }
    for (int index = 0; index < stagedFields.size(); index++) {
      if (event.hasValue(stagedFields.get(index))) {
        return new Rejection(OUTDATED_CODE, "the field '" + stagedFields.get(index) + "'");
      }
    }
    return null;
  }
}
