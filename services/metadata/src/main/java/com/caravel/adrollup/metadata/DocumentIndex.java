package com.caravel.adrollup.metadata;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The newest revision of each document in a set of segments. Immutable. */
final class DocumentIndex {
  static final DocumentIndex EMPTY = new DocumentIndex(List.of(), Map.of());

  /** The documents of one kind. ids are in the order of their keys. */
  private record KindIndex(
      Set<SegmentId> sources,
      List<DocumentId> ids,
      Map<String, Segment.Location> locationsByName) {}

  private final List<Segment> segments;
  private final Map<String, KindIndex> indexesByKind;

  private DocumentIndex(List<Segment> segments, Map<String, KindIndex> indexesByKind) {
    this.segments = segments;
    this.indexesByKind = indexesByKind;
  }

  /** Returns the index of newSegments, which shares the kinds that have not changed. */
  DocumentIndex replaceSegments(List<Segment> newSegments) {
    Map<String, List<Segment>> segmentsByKind = new TreeMap<>();
    for (Segment segment : newSegments) {
      for (String kind : segment.locationsByKind().keySet()) {
        segmentsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(segment);
      }
    }
    Map<String, KindIndex> newIndexes = new TreeMap<>();
    segmentsByKind.forEach((kind, sources) -> newIndexes.put(kind, indexKind(kind, sources)));
    return new DocumentIndex(newSegments, newIndexes);
  }

  List<Segment> getSegments() {
    return segments;
  }

  Set<String> getKinds() {
    return indexesByKind.keySet();
  }

  /** Returns the revisions of kind, in the order of their keys. */
  List<DocumentId> listIds(String kind) {
    KindIndex index = indexesByKind.get(kind);
    return index == null ? List.of() : index.ids();
  }

  Segment.@Nullable Location findLocation(String kind, String name) {
    KindIndex index = indexesByKind.get(kind);
    return index == null ? null : index.locationsByName().get(name);
  }

  /** Returns null unless id is the newest revision of its document. */
  Segment.@Nullable Location findLocation(DocumentId id) {
    Segment.Location location = findLocation(id.kind(), id.name());
    return location != null && location.id().equals(id) ? location : null;
  }

  @Nullable DocumentId findRevision(String kind, String name) {
    Segment.Location location = findLocation(kind, name);
    return location == null ? null : location.id();
  }

  private KindIndex indexKind(String kind, List<Segment> sources) {
    Set<SegmentId> sourceIds = sources.stream().map(Segment::id).collect(Collectors.toSet());
    KindIndex previous = indexesByKind.get(kind);
    if (previous != null && previous.sources().equals(sourceIds)) {
      return previous;
    }
    Map<String, Segment.Location> locationsByName = new HashMap<>();
    for (Segment segment : sources) {
      for (Segment.Location location : segment.locationsByKind().getOrDefault(kind, List.of())) {
        locationsByName.merge(
            location.id().name(),
            location,
            (known, next) -> next.id().supersedes(known.id()) ? next : known);
      }
    }
    return new KindIndex(
        sourceIds,
        DocumentId.selectNewest(
            locationsByName.values().stream().map(Segment.Location::id).toList()),
        locationsByName);
  }
}
