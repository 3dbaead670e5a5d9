package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.CorruptTableException;
import com.caravel.adrollup.serving.table.LeafIndex;
import com.caravel.adrollup.serving.table.Rollup;
import com.caravel.adrollup.serving.table.Section;
import com.caravel.adrollup.serving.table.ServingTable;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TableMetadata;
import com.caravel.adrollup.serving.table.TimeGrid;
import com.caravel.adrollup.serving.table.TupleFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Checks that every rollup of a table has the sums of some rows, of which it knows only the {@link
 * Fingerprints}. Methods block, and calls must not overlap.
 */
public final class TableVerifier {
  private final TableFile table;
  private final TableMetadata metadata;
  private final Map<Long, Long> inputFingerprints;

  /** By axis, stored depth minus 1, and prefix depth minus 1, the hash of each code's prefix. */
  private final List<List<long[][]>> prefixHashes = new ArrayList<>();

  private final LeafIndex index = new LeafIndex();
  private final LeafTotals totals;

  public TableVerifier(ServingTable table, Fingerprints expected) {
    inputFingerprints = expected.getTotals();
    this.table = (TableFile) table;
    metadata = this.table.getMetadata();
    totals = new LeafTotals(this.table);
  }

  /** Reads the whole table, and throws {@link CorruptTableException} unless it has the rows. */
  public void checkTable() {
    List<Section> sections = table.listSections(null);
    check(
        sections.size() == inputFingerprints.size(),
        "the number of advertisers differs from the rows'");
    hashDictionaries();
    sections.forEach(this::checkSection);
  }

  /**
   * Adds to {@code target} those of the advertisers of a verified table that {@code isSelected}
   * accepts.
   */
  public static void addFingerprints(
      ServingTable verified, LongPredicate isSelected, Fingerprints target) {
    TableVerifier reader = new TableVerifier(verified, target);
    reader.hashDictionaries();
    for (Section section : reader.table.listSections(null)) {
      if (isSelected.test(section.advertiser())) {
        List<Rollup> base = reader.table.readRollups(section).subList(0, 1);
        long[] total = new long[1];
        reader.visitLeaves(
            base.getFirst(), base, keyHashes -> reader.addKeys(base, keyHashes, total));
        target.addTotal(section.advertiser(), total[0]);
      }
    }
  }

  private void hashDictionaries() {
    for (int axis = 0; axis < metadata.axes().size(); axis++) {
      prefixHashes.add(new ArrayList<>());
      for (int depth = 1; depth <= metadata.axes().get(axis).getDepth(); depth++) {
        prefixHashes.get(axis).add(hashDictionary(axis, depth));
      }
    }
  }

  /** Compares the first rollup with the input, and each other with the smallest that covers it. */
  private void checkSection(Section section) {
    List<Rollup> all = table.readRollups(section);
    List<Rollup> rollups = all.stream().filter(rollup -> !rollup.isIceberg()).toList();
    Map<Rollup, List<Rollup>> children =
        rollups.stream()
            .skip(1)
            .collect(Collectors.groupingBy(rollup -> findParent(rollup, rollups)));
    Map<Rollup, Long> expected = new HashMap<>();
    expected.put(rollups.getFirst(), inputFingerprints.get(section.advertiser()));
    for (Rollup rollup : rollups) {
      List<Rollup> targets = new ArrayList<>(List.of(rollup));
      targets.addAll(children.getOrDefault(rollup, List.of()));
      long[] fingerprints = new long[targets.size()];
      totals.setDailyGrid(
          targets.stream()
              .map(Rollup::grid)
              .filter(grid -> !grid.equals(rollup.grid()))
              .findFirst()
              .orElse(TimeGrid.QUARTER_HOURS));
      visitLeaves(rollup, targets, keyHashes -> addKeys(targets, keyHashes, fingerprints));
      check(
          Objects.equals(expected.get(rollup), fingerprints[0]),
          "advertiser=%d has other sums than its rows at depths=%s"
              .formatted(section.advertiser(), rollup.depths()));
      for (int target = 1; target < targets.size(); target++) {
        expected.put(targets.get(target), fingerprints[target]);
      }
    }
    for (int position = 1; position < all.size(); position++) {
      if (all.get(position).isIceberg()) {
        checkIceberg(all.get(position), all.get(position - 1));
      }
    }
  }

  private static Rollup findParent(Rollup rollup, List<Rollup> rollups) {
    return rollups.subList(0, rollups.indexOf(rollup)).stream()
        .filter(other -> other.coversRollup(rollup))
        .min(Comparator.comparingLong(Rollup::entryCount))
        .orElseThrow();
  }

  private void addKeys(List<Rollup> targets, long[][] keyHashes, long[] fingerprints) {
    for (int target = 0; target < targets.size(); target++) {
      Rollup rollup = targets.get(target);
      boolean keepsGrid = rollup.grid().equals(targets.getFirst().grid());
      for (int key = 0; key < keyHashes[target].length; key++) {
        fingerprints[target] +=
            (keepsGrid ? sumTypes(rollup, key) : totals.dailyFingerprints[key])
                * Fingerprints.mixBits(keyHashes[target][key]);
      }
    }
  }

  /**
   * Checks that each key of {@code rollup} is copied exactly, or is within the iceberg's bounds.
   */
  private void checkIceberg(Rollup iceberg, Rollup rollup) {
    check(iceberg.grid().equals(rollup.grid()), "an iceberg has other cells than its rollup");
    Map<Long, Long> copies = new HashMap<>();
    visitLeaves(
        iceberg,
        List.of(iceberg),
        keyHashes -> {
          for (int key = 0; key < keyHashes[0].length; key++) {
            copies.put(keyHashes[0][key], sumTypes(iceberg, key));
          }
        });
    visitLeaves(
        rollup,
        List.of(rollup),
        keyHashes -> {
          for (int key = 0; key < keyHashes[0].length; key++) {
            Long copy = copies.remove(keyHashes[0][key]);
            check(copy == null || copy == sumTypes(rollup, key), "an iceberg's key has other sums");
            for (int sum = 0; copy == null && sum < iceberg.maxOmittedSums().size(); sum++) {
              check(
                  totals.totals[sum][key] <= iceberg.maxOmittedSums().get(sum),
                  "a key exceeds its iceberg's bound");
            }
          }
        });
    check(copies.isEmpty(), "an iceberg has a key that its rollup lacks");
  }

  private long sumTypes(Rollup rollup, int key) {
    long total = 0;
    for (int typeIndex = 0; typeIndex < totals.fingerprints.length; typeIndex++) {
      total += rollup.hasType(typeIndex) ? totals.fingerprints[typeIndex][key] : 0;
    }
    return total;
  }

  /** Sums each leaf, and passes the hashes of its keys at the depths of each target to visitor. */
  private void visitLeaves(Rollup rollup, List<Rollup> targets, Consumer<long[][]> visitor) {
    index.loadIndex(table, rollup);
    for (int leaf = 0; leaf < index.getLeafCount(); leaf++) {
      table.prefetchBytes(index.getStartOffset(leaf), index.getEndOffset(leaf));
      check(
          totals.sumLeaf(index.getKeysOffset(leaf)), "the chunks of a leaf contradict each other");
      long[][] keyHashes = new long[targets.size()][totals.leaf.getKeyCount()];
      for (int axis = 0; axis < metadata.axes().size(); axis++) {
        int[] codes = readCodes(leaf, axis);
        for (int target = 0; target < targets.size(); target++) {
          int depth = targets.get(target).depths().get(axis);
          if (depth > 0) {
            long[] hashes = prefixHashes.get(axis).get(rollup.depths().get(axis) - 1)[depth - 1];
            for (int key = 0; key < codes.length; key++) {
              keyHashes[target][key] += hashes[codes[key]];
            }
          }
        }
      }
      visitor.accept(keyHashes);
    }
  }

  private int[] readCodes(int leaf, int axis) {
    int[] codes = new int[totals.leaf.getKeyCount()];
    totals.leaf.getKeys().readInts(axis, codes);
    int minCode = index.getMinCode(leaf, axis);
    int maxCode = index.getMaxCode(leaf, axis);
    int distances = 0;
    for (int code : codes) {
      distances |= (code - minCode) | (maxCode - code);
    }
    check(distances >= 0, "a key lies outside the bounds of its leaf");
    return codes;
  }

  private long[][] hashDictionary(int axis, int depth) {
    TupleFormat format = metadata.axes().get(axis).getFormat();
    long[][] hashes = new long[depth][table.countTuples(axis, depth)];
    table.visitDictionary(
        axis,
        depth,
        (code, tuple) -> {
          for (int prefix = 0; prefix < depth; prefix++) {
            hashes[prefix][code] =
                Fingerprints.hashTuple(axis, tuple, 0, format.findColumn(tuple, 0, prefix + 1));
          }
        });
    return hashes;
  }

  private void check(boolean condition, String description) {
    if (!condition) {
      throw new CorruptTableException(table.getPath(), description);
    }
  }
}
