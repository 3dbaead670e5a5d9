package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.FieldKind;
import com.caravel.adrollup.model.schema.FieldState;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.segment.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** Collects the tables of a cube's declared dimensions while it is built. Thread-safe. */
final class DeclaredAxes {
  private final Map<DimensionGroup, Map<Integer, List<TreeNode>>> rootsByGroup = new TreeMap<>();

  /** Selects the dimensions of segments that have few values, unless schema keeps them out. */
  DeclaredAxes(List<Segment> segments, Schema schema) {
    Dictionary dictionary = segments.getFirst().getDictionary();
    segments.stream()
        .flatMap(segment -> segment.getMetadata().declared().groups().stream())
        .distinct()
        .filter(group -> dictionary.getTupleCount(group) <= DeclaredTableBuilder.MAX_VALUE_COUNT)
        .forEach(group -> rootsByGroup.put(group, new ConcurrentHashMap<>()));
    for (DeclaredField field : schema.selectFields(FieldKind::isDimension)) {
      if (field.rawOnly() || field.state() == FieldState.RETIRED) {
        rootsByGroup.remove(DimensionGroup.ofIndex(field.number()));
      }
    }
  }

  /** Adds a task to owner for each dimension of a section that is large enough for rollups. */
  void addTasks(
      CubeBuilder owner, SectionInput section, Translations translations, DataFileWriter file) {
    if (section.rowCount >= owner.getLimits().getMinParentRows()) {
      rootsByGroup.forEach(
          (group, roots) ->
              owner.addTask(
                  section.rowCount,
                  () ->
                      roots.put(
                          section.sectionId,
                          new DeclaredTableBuilder(group, section, translations, owner.getLimits())
                              .writeTables(file))));
    }
  }

  /**
   * Appends the directory and the level of each dimension that has tables. All tasks must have
   * ended.
   */
  List<DeclaredAxis> writeAxes(List<SectionInput> sections, DataFileWriter file)
      throws IOException {
    List<DeclaredAxis> axes = new ArrayList<>();
    for (var entry : rootsByGroup.entrySet()) {
      List<long[]> directory = new ArrayList<>();
      for (SectionInput section : sections) {
        section.writeTables(
            entry.getValue().getOrDefault(section.sectionId, List.of()), file, directory);
      }
      int maxCode =
          entry.getValue().values().stream()
              .flatMap(List::stream)
              .mapToInt(root -> root.highs[DeclaredAxis.AXIS])
              .max()
              .orElse(-1);
      if (maxCode >= 0) {
        axes.add(
            new DeclaredAxis(
                entry.getKey(),
                TableWriter.writeRows(file, CubeFile.DIRECTORY_COLUMN_COUNT, directory),
                TableWriter.writeRows(
                    file,
                    1,
                    LongStream.rangeClosed(0, maxCode)
                        .mapToObj(code -> new long[] {code})
                        .toList())));
      }
    }
    return axes;
  }
}
