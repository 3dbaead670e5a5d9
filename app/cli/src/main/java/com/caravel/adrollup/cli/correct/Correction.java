package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A body that a command saves, and the stored body from which it was derived.
 *
 * @param base null if the identity was not stored
 * @param assignedFields the {@link EventValues} names of fields that the command sets even if base
 *     has their values
 */
public record Correction(@Nullable Event base, Event corrected, Set<String> assignedFields) {
  /** Returns a correction that sets every field of row, except that it does not undo a void. */
  public static Correction fromRow(@Nullable Event base, Event row) {
    Set<String> fields =
        listFields(getValues(row), base == null ? getValues(row) : getValues(base));
    fields.remove("void");
    return new Correction(base, row, fields);
  }

  /** Returns whether a merge of concurrent corrections could change the amounts of stored. */
  public static boolean mayAwaitMerge(Event stored) {
    return stored.revision() > 0 && !stored.isVoid();
  }

  /** Returns whether base is already correct, so that corrected has its revision. */
  boolean isUnchanged() {
    return base != null && base.revision() == corrected.revision();
  }

  /** Returns whether current has the values of all fields that this correction sets. */
  boolean isAppliedIn(Event current) {
    ObjectNode values = getValues(corrected);
    ObjectNode currentValues = getValues(current);
    return listWrittenFields().stream().allMatch(field -> isEqual(field, values, currentValues));
  }

  /**
   * Returns the current body with the changes that a conflict has displaced: either all of this
   * correction's, or those of the bodies that lost to it.
   *
   * @param bodies the stored bodies of the identity, the current one first
   * @return null if a later revision may have either undone a displaced change or never seen it
   */
  @Nullable Event mergeBodies(List<Event> bodies) {
    Event current = bodies.getFirst();
    if (base == null) {
      return current;
    }
    List<Event> concurrentBodies =
        bodies.stream()
            .filter(
                body ->
                    body.revision() > base.revision() && body.revision() <= corrected.revision())
            .toList();
    // Without a conflict, a higher revision has superseded this correction on purpose.
    if (concurrentBodies.size() <= 1) {
      return current;
    }
    List<Event> laterBodies =
        bodies.stream().filter(body -> body.revision() > corrected.revision()).toList();
    int nextRevision =
        laterBodies.stream().mapToInt(Event::revision).min().orElse(corrected.revision());
    List<Event> successors =
        laterBodies.isEmpty()
            ? List.of(current)
            : laterBodies.stream().filter(body -> body.revision() == nextRevision).toList();
    // A successor without this correction derives from another body, whose changes it may undo.
    if (successors.stream().anyMatch(this::isAppliedIn)) {
      Event merged = restoreDisplacedChanges(base, current, concurrentBodies, laterBodies);
      // A command saves these values again only to overwrite at least one displaced field.
      if (laterBodies.stream().anyMatch(body -> haveEqualValues(body, corrected))
          && listChangedFields(getValues(current), merged).size() == 1) {
        return current;
      }
      // Bodies do not name the fields that their commands set. No report counts those of a void.
      return laterBodies.isEmpty() || merged.equals(current) || current.isVoid() ? merged : null;
    }
    return laterBodies.stream().anyMatch(this::isAppliedIn) ? current : applyTo(base, current);
  }

  /** Returns whether left and right differ only in their revisions, reasons and times of saving. */
  static boolean haveEqualValues(Event left, Event right) {
    return getValues(left).equals(getValues(right));
  }

  /** Returns current with this correction, or unchanged if it has another value in a set field. */
  private Event applyTo(Event original, Event current) {
    ObjectNode baseValues = getValues(original);
    ObjectNode values = getValues(corrected);
    ObjectNode merged = EventValues.flattenEvent(current);
    for (String field : listWrittenFields()) {
      if (!isEqual(field, merged, baseValues) && !isEqual(field, merged, values)) {
        return current;
      }
      merged.set(field, values.get(field));
    }
    return EventValues.restoreEvent(merged);
  }

  /** Restores only the fields that neither this correction nor one of laterBodies has set. */
  private Event restoreDisplacedChanges(
      Event original, Event current, List<Event> concurrentBodies, List<Event> laterBodies) {
    ObjectNode baseValues = getValues(original);
    Set<String> decidedFields = listWrittenFields();
    decidedFields.addAll(listChangedFields(baseValues, current));
    laterBodies.forEach(body -> decidedFields.addAll(listChangedFields(baseValues, body)));
    List<Event> otherBodies =
        concurrentBodies.stream().filter(body -> !haveEqualValues(body, corrected)).toList();
    // A correction can skip revisions, of which the highest has superseded the others.
    int displacedRevision = otherBodies.stream().mapToInt(Event::revision).max().orElse(0);
    ObjectNode merged = EventValues.flattenEvent(current);
    for (Event body : otherBodies) {
      if (body.revision() == displacedRevision) {
        ObjectNode values = getValues(body);
        for (String field : listChangedFields(baseValues, body)) {
          if (decidedFields.add(field)) {
            merged.set(field, values.get(field));
          }
        }
      }
    }
    return EventValues.restoreEvent(merged);
  }

  private Set<String> listWrittenFields() {
    ObjectNode baseValues = base == null ? Json.MAPPER.createObjectNode() : getValues(base);
    Set<String> fields = new HashSet<>(assignedFields);
    fields.addAll(listChangedFields(baseValues, corrected));
    return fields;
  }

  private static List<String> listChangedFields(ObjectNode baseValues, Event body) {
    ObjectNode values = getValues(body);
    return listFields(values, baseValues).stream()
        .filter(field -> !isEqual(field, values, baseValues))
        .toList();
  }

  private static Set<String> listFields(ObjectNode left, ObjectNode right) {
    return Stream.concat(left.propertyStream(), right.propertyStream())
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static boolean isEqual(String field, ObjectNode left, ObjectNode right) {
    return Objects.equals(left.get(field), right.get(field));
  }

  private static ObjectNode getValues(Event event) {
    return EventValues.flattenEvent(event).without(List.of("revision", "reason", "saved_at"));
  }
}
