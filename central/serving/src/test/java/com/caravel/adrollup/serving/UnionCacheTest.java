package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.serving.build.BuildLimits;
import com.caravel.adrollup.serving.dictionary.MergedDictionary;
import com.caravel.adrollup.serving.dictionary.StoredDictionary;
import com.caravel.adrollup.serving.dictionary.Translation;
import com.caravel.adrollup.serving.dictionary.UnionCache;
import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.serving.table.TableSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UnionCacheTest {
  private static final Axis AXIS = new Axis(List.of(Dimension.PUBLISHER));

  private final TestTables tables = new TestTables();

  @AfterEach
  void closeTables() {
    tables.close();
  }

  @Test
  void familiesSharePublishersWhoseCodesFollowEachAddition() throws IOException {
    UnionCache cache = new UnionCache(1 << 24);
    RandomGenerator random = new SplittableRandom(1);
    Map<StoredDictionary, List<String>> valuesByMember = new LinkedHashMap<>();
    SortedSet<String> allValues = new TreeSet<>();
    for (int family = 0; family < 12; family++) {
      List<String> values =
          random
              .ints(random.nextInt(1, 400), 0, 1_000)
              .mapToObj(id -> "p" + id)
              .distinct()
              .sorted()
              .toList();
      allValues.addAll(values);
      StoredDictionary added = new StoredDictionary(buildTable("family" + family, values), 0, 2);
      valuesByMember.put(added, values);
      var _ = cache.getUnion(AXIS, List.of(added));

      List<StoredDictionary> members =
          valuesByMember.keySet().stream().filter(_ -> random.nextBoolean()).toList();
      MergedDictionary merged = cache.getUnion(AXIS, members);
      for (StoredDictionary member : members) {
        assertThat(merged.dictionary().getCodeCount()).isEqualTo(allValues.size());
        Translation translation = merged.getTranslation(member);
        assertThat(
                IntStream.range(0, translation.size())
                    .map(translation::translateCode)
                    .distinct()
                    .mapToObj(
                        code ->
                            new String(
                                merged.dictionary().getColumn(0).getText(code),
                                StandardCharsets.UTF_8)))
            .isEqualTo(valuesByMember.get(member));
      }
    }
  }

  @Test
  void oneFamilysManyPublishersDoNotRefuseAnothersReports() throws IOException {
    UnionCache cache = new UnionCache(100_000);
    TableFile large =
        buildTable("large", IntStream.range(0, 5_000).mapToObj(id -> "p" + id).toList());
    TableFile small = buildTable("small", List.of("a", "b"));
    cache.prepareUnions(List.of(large));

    assertThatThrownBy(() -> cache.getUnion(AXIS, List.of(new StoredDictionary(large, 0, 1))))
        .isInstanceOf(ServiceException.class);
    assertThat(
            cache
                .getUnion(AXIS, List.of(new StoredDictionary(small, 0, 1)))
                .dictionary()
                .getCodeCount())
        .isEqualTo(2);
  }

  @Test
  void secondLargeUnionIsRefusedInsteadOfEvictingTheFirst() throws IOException {
    TableFile table =
        buildTable("family", IntStream.range(0, 1_000).mapToObj(id -> "p" + id).toList());
    Axis placements = new Axis(List.of(Dimension.PUBLISHER, Dimension.PLACEMENT));
    List<StoredDictionary> members = List.of(new StoredDictionary(table, 0, 2));
    UnionCache unlimited = new UnionCache(1 << 24);
    var _ = unlimited.getUnion(placements, members);
    UnionCache cache = new UnionCache(unlimited.getByteCount() * 6 / 5, 1_000);
    MergedDictionary first = cache.getUnion(placements, members);

    assertThatThrownBy(() -> cache.getUnion(AXIS, members)).isInstanceOf(ServiceException.class);
    assertThat(cache.getUnion(placements, members).dictionary()).isSameAs(first.dictionary());
  }

  /** Each publisher has two placements. */
  private TableFile buildTable(String family, List<String> publishers) throws IOException {
    List<Event> events = new ArrayList<>();
    for (String publisher : publishers) {
      for (String placement : List.of("top", "side")) {
        events.add(
            Event.builder("id", 0, EventType.CLICK, 1)
                .setPublisher(publisher)
                .setPlacement(placement)
                .build());
      }
    }
    return tables.buildTable(
        new TableSpec(
            family, 0, TableSpec.CELL_MS, TestEvents.ALL_DIMENSIONS, TablePartition.WHOLE),
        events,
        BuildLimits.DEFAULT);
  }
}
