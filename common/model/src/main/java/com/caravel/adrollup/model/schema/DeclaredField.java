package com.caravel.adrollup.model.schema;

import com.caravel.adrollup.model.event.Amount;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;

/**
 * One entry of a {@link Schema}.
 *
 * @param number stands for the field in files and hashes: a dimension's group index, a type's code,
 *     or an amount's number. A metric's is in no file
 * @param definition the name of an event type's count, or a metric's formula; otherwise empty
 * @param rawOnly whether a dimension stays out of rollups
 * @param declaredAtMs when the field became active; 0 while it is staged
 */
public record DeclaredField(
    String name,
    FieldKind kind,
    int number,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String definition,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean rawOnly,
    FieldState state,
    long declaredAtMs) {

  public DeclaredField {
    definition = Objects.requireNonNullElse(definition, "");
  }

  public DeclaredField withState(FieldState newState, long newDeclaredAtMs) {
    return new DeclaredField(name, kind, number, definition, rawOnly, newState, newDeclaredAtMs);
  }

  /** Returns whether other is this field, in any state. */
  public boolean hasSameMeaning(DeclaredField other) {
    return name.equals(other.name)
        && kind == other.kind
        && number == other.number
        && definition.equals(other.definition);
  }

  public boolean isActive() {
    return state == FieldState.ACTIVE;
  }

  /** Only for a dimension. */
  public Dimension toDimension() {
    return Dimension.ofDeclared(name, DimensionGroup.ofIndex(number), kind == FieldKind.INTEGER);
  }

  /** Only for an event type. */
  public EventType toEventType() {
    return EventType.fromCode(number);
  }

  /** Only for an amount. */
  public Amount toAmount() {
    return new Amount(name, Measure.ofAmount(number), kind == FieldKind.MONEY);
  }
}
