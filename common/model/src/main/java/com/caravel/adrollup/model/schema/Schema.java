package com.caravel.adrollup.model.schema;

import com.caravel.adrollup.model.event.Amount;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The built-in fields of an event, and those that an operator has declared. It only grows, and is
 * the only map between names and the numbers that files and hashes use. Its JSON form is the list
 * of the declared fields.
 *
 * <p>The {@code list} methods return the built-in fields, and then the active ones.
 */
public record Schema(@JsonValue List<DeclaredField> fields) {
  /** The schema of a cluster that has declared nothing. */
  public static final Schema BUILT_IN = new Schema(List.of());

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Schema {
    fields = List.copyOf(fields);
  }

  public boolean isEmpty() {
    return fields.isEmpty();
  }

  public List<Dimension> listDimensions() {
    return listFields(Dimension.BUILT_IN, FieldKind::isDimension, DeclaredField::toDimension);
  }

  /** Returns the active declared dimensions that sums may be kept by. */
  public List<Dimension> listRollupDimensions() {
    return selectFields(FieldKind::isDimension).stream()
        .filter(field -> field.isActive() && !field.rawOnly())
        .map(DeclaredField::toDimension)
        .toList();
  }

  public List<EventType> listEventTypes() {
    return listFields(EventType.BUILT_IN, FieldKind.EVENT_TYPE::equals, DeclaredField::toEventType);
  }

  public List<Amount> listAmounts() {
    return listFields(Amount.BUILT_IN, FieldKind::isAmount, DeclaredField::toAmount);
  }

  /** Returns the declared fields of some kinds, in any state. */
  public List<DeclaredField> selectFields(Predicate<FieldKind> kinds) {
    return fields.stream().filter(field -> kinds.test(field.kind())).toList();
  }

  /** Returns the schema of the declared fields that satisfy predicate. */
  public Schema retainFields(Predicate<DeclaredField> predicate) {
    return new Schema(fields.stream().filter(predicate).toList());
  }

  /** Returns this schema with its fields in state made active. */
  public Schema activateFields(FieldState state) {
    return new Schema(
        fields.stream()
            .map(
                field ->
                    field.state() == state
                        ? field.withState(FieldState.ACTIVE, field.declaredAtMs())
                        : field)
            .toList());
  }

  /** Returns whether events may have a declared type. */
  public boolean hasDeclaredTypes() {
    return fields.stream().anyMatch(field -> field.kind() == FieldKind.EVENT_TYPE);
  }

  /** Finds a declared dimension, amount or metric in any state. Types have names of their own. */
  public Optional<DeclaredField> findField(String name) {
    return fields.stream()
        .filter(field -> field.kind() != FieldKind.EVENT_TYPE && field.name().equals(name))
        .findFirst();
  }

  /** Finds the declaration of type, in any state. */
  public Optional<DeclaredField> findType(EventType type) {
    return fields.stream()
        .filter(field -> field.kind() == FieldKind.EVENT_TYPE && field.number() == type.getCode())
        .findFirst();
  }

  /**
   * Returns the name of a type in any state. Throws {@code schema_outdated} if this schema is older
   * than the event that has type.
   */
  public String getTypeName(EventType type) {
    return type.isDeclared()
        ? findType(type).orElseThrow(() -> SchemaErrors.createOutdatedError("type " + type)).name()
        : type.getApiName();
  }

  @Override
  public String toString() {
    return fields.stream().map(DeclaredField::name).toList().toString();
  }

  /** Throws {@code schema_outdated} unless a declared group is active or retired. */
  public void checkUsable(DimensionGroup group) {
    checkUsable(FieldKind::isDimension, group.getIndex(), group);
  }

  /** Throws {@code schema_outdated} unless a declared amount is active or retired. */
  public void checkUsable(Measure amount) {
    checkUsable(FieldKind::isAmount, amount.getAmountNumber(), amount);
  }

  private void checkUsable(Predicate<FieldKind> kinds, int number, Object subject) {
    for (DeclaredField field : fields) {
      if (field.number() == number
          && kinds.test(field.kind())
          && field.state() != FieldState.STAGED) {
        return;
      }
    }
    throw SchemaErrors.createOutdatedError("the field " + subject);
  }

  private <T> List<T> listFields(
      List<T> builtIn, Predicate<FieldKind> kinds, Function<DeclaredField, T> converter) {
    return Stream.concat(
            builtIn.stream(),
            selectFields(kinds).stream().filter(DeclaredField::isActive).map(converter))
        .toList();
  }
}
