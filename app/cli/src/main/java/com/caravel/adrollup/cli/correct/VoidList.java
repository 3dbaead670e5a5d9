package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.ingest.EventField;
import com.caravel.adrollup.ingest.EventRecord;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.schema.Schema;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The events that the files of {@code void-file} name. In a file with a {@code void} column, only
 * true selects a row.
 */
final class VoidList implements CorrectionFiles.RowVisitor {

  private record Row(EventKey key, @Nullable Long voidFlag, String reason) {}

  private final @Nullable ObjectNode selection;
  private final List<Row> fileRows = new ArrayList<>();
  private final Map<EventKey, String> reasonsByKey = new LinkedHashMap<>();
  private final Set<EventKey> retainedKeys = new HashSet<>();
  private Schema schema = Schema.BUILT_IN;
  private boolean fileHasVoidField;
  private boolean hasVoidField;
  private boolean hasVoidValue;
  private @Nullable Path unmarkedFile;

  /**
   * Creates a list of identities, or of ids among the events of selection, whose times in the files
   * are then ignored.
   */
  VoidList(@Nullable ObjectNode selection) {
    this.selection = selection;
  }

  @Override
  public void visitRow(EventRecord row) {
    schema = row.getSchema().getSchema();
    EventKey key = EventKey.of(row);
    fileHasVoidField |= row.hasField(EventField.VOID);
    hasVoidValue |= row.hasValue(EventField.VOID);
    fileRows.add(
        new Row(
            selection == null ? EventKey.of(key.toIdentity()) : key.withoutTime(),
            EventKey.findLong(row, EventField.VOID),
            row.getString(EventField.REASON)));
  }

  @Override
  public void finishFile(Path file) {
    long defaultFlag = fileHasVoidField ? 0 : 1;
    for (Row row : fileRows) {
      if (Objects.requireNonNullElse(row.voidFlag(), defaultFlag) != 0) {
        reasonsByKey.putIfAbsent(row.key(), row.reason());
      } else {
        retainedKeys.add(row.key());
      }
      if (reasonsByKey.containsKey(row.key()) && retainedKeys.contains(row.key())) {
        throw new IllegalArgumentException(
            "void is both true and false for " + row.key().formatKey(schema));
      }
    }
    if (!fileHasVoidField && !fileRows.isEmpty()) {
      unmarkedFile = file;
    }
    hasVoidField |= fileHasVoidField;
    fileHasVoidField = false;
    fileRows.clear();
  }

  @Override
  public void finishFiles() {
    if (hasVoidField && !hasVoidValue) {
      throw new IllegalArgumentException(
          "Nothing was changed, because void is empty in every row; to void them all, pass --ignore-fields void");
    }
    // Some writers omit nulls, so such a file can be a part in which no row is marked.
    if (hasVoidField && unmarkedFile != null) {
      throw new IllegalArgumentException(
          "Nothing was changed, because other files have the field void, but %s does not; leave it out, or pass it alone to void all its rows"
              .formatted(unmarkedFile));
    }
  }

  /** Returns the number of rows that are not marked void. */
  int getRetainedCount() {
    return retainedKeys.size();
  }

  /** Voids the events that are stored, and returns the keys that match none. */
  List<EventKey> applyVoids(StoredEvents stored, Corrector corrector)
      throws IOException, InterruptedException {
    if (selection != null) {
      return voidIds(selection, stored, corrector);
    }
    stored.visitIdentities(
        reasonsByKey.keySet().stream().map(EventKey::toIdentity).toList(),
        event ->
            corrector.voidEvent(
                event,
                Objects.requireNonNull(reasonsByKey.remove(EventKey.of(event.getIdentity())))));
    return List.copyOf(reasonsByKey.keySet());
  }

  private List<EventKey> voidIds(ObjectNode range, StoredEvents stored, Corrector corrector)
      throws IOException, InterruptedException {
    Map<EventKey, Long> advertisersByKey = new HashMap<>();
    try (EventSpool<Event> matches = new EventSpool<>(Event.class)) {
      stored.visitIds(
          range,
          reasonsByKey.keySet().stream().map(EventKey::eventId).distinct().toList(),
          event -> {
            List<EventKey> keys = findKeys(event);
            for (EventKey key : keys) {
              long advertiser = advertisersByKey.computeIfAbsent(key, _ -> event.advertiser());
              if (advertiser != event.advertiser()) {
                throw new IllegalArgumentException(
                    "Nothing was changed, because the advertisers %d and %d both have %s; pass --advertiser"
                        .formatted(advertiser, event.advertiser(), key.formatKey(schema)));
              }
            }
            if (!keys.isEmpty()) {
              matches.addEvent(event);
            }
          });
      matches.visitEvents(
          event ->
              corrector.voidEvent(
                  event, Objects.requireNonNull(reasonsByKey.get(findKeys(event).getFirst()))));
    }
    return reasonsByKey.keySet().stream()
        .filter(key -> !advertisersByKey.containsKey(key))
        .toList();
  }

  /** Returns the keys that void event; none if another row marks it as not void. */
  private List<EventKey> findKeys(Event event) {
    List<EventKey> keys = EventKey.of(event.getIdentity()).listGeneralizations();
    return keys.stream().anyMatch(retainedKeys::contains)
        ? List.of()
        : keys.stream().filter(reasonsByKey::containsKey).toList();
  }
}
