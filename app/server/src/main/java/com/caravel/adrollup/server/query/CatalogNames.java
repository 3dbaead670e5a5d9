package com.caravel.adrollup.server.query;

import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.output.ReportNames;
import com.caravel.adrollup.query.output.RowWriter;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.server.auth.Principal;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's names for one response. The catalog can exceed the heap, so this holds the names of
 * a window of rows, and reads the catalog again for the next. Not thread-safe; blocks.
 */
public final class CatalogNames implements ReportNames, AutoCloseable {
  /** The advertiser of a row that has none. */
  private static final long ANY_ADVERTISER = -1;

  /** A map entry, its key and an empty string. */
  private static final int BYTES_PER_KEY = 128;

  /** The value of a key that advertisers name differently. No name is empty. */
  private static final String AMBIGUOUS = "";

  /** Receives a name from the entry of advertiser. */
  @FunctionalInterface
  public interface Visitor {
    void visitName(long advertiser, Dimension dimension, long id, String name);
  }

  /** The catalog's names in the dimensions of one report, or a copy of them. */
  @FunctionalInterface
  public interface Source {
    /** Passes the names of advertisers, or of all if that is null, to visitor. Blocks. */
    void visitNames(@Nullable NavigableSet<Long> advertisers, Visitor visitor)
        throws IOException, InterruptedException;
  }

  private record Key(Dimension dimension, long advertiser, long id) {}

  private final Source source;
  private final ResponseMemory.Reservation reservation;
  private final int advertiserIndex;
  private final Map<Dimension, Integer> keyIndexes;
  private Map<Key, @Nullable String> names = new HashMap<>();
  private long maxBytes;
  private long usedBytes;
  private int windowCount;
  private boolean hasAllNames;

  /** Takes the names for query from the entries of advertisers. */
  CatalogNames(
      AdvertiserCatalog catalog,
      List<Long> advertisers,
      ReportQuery query,
      ResponseMemory memory,
      Principal caller) {
    this(createSource(catalog, advertisers, query), query, memory, caller);
  }

  public CatalogNames(Source source, ReportQuery query, ResponseMemory memory, Principal caller) {
    this.source = source;
    reservation = memory.createReservation(caller);
    maxBytes = memory.getFairShareBytes();
    advertiserIndex = query.groupBy().indexOf(new DimensionKey(Dimension.ADVERTISER));
    keyIndexes = findKeyIndexes(query);
    hasAllNames = !query.options().names() || keyIndexes.isEmpty();
  }

  /** Returns the index in group_by of each dimension whose ids can have names. */
  public static Map<Dimension, Integer> findKeyIndexes(ReportQuery query) {
    Map<Dimension, Integer> indexes = new TreeMap<>();
    for (Dimension dimension : query.getGroupDimensions()) {
      if (dimension.hasCatalogNames()) {
        indexes.put(dimension, query.groupBy().indexOf(new DimensionKey(dimension)));
      }
    }
    return indexes;
  }

  static Source createSource(
      AdvertiserCatalog catalog, List<Long> listedAdvertisers, ReportQuery query) {
    Set<Dimension> dimensions = findKeyIndexes(query).keySet();
    return (advertisers, visitor) -> {
      for (long advertiser : listedAdvertisers) {
        if (advertisers == null || advertisers.contains(advertiser)) {
          catalog.visitNames(
              advertiser,
              dimensions,
              (dimension, id, name) -> visitor.visitName(advertiser, dimension, id, name));
        }
      }
    };
  }

  @Override
  public @Nullable String findName(Dimension dimension, ReportRow row) {
    String name = names.get(createKey(dimension, row));
    return AMBIGUOUS.equals(name) ? null : name;
  }

  /**
   * Passes rows to writer, which takes its names from this object. Only the first window can throw
   * an OVERLOADED error, because later ones shrink to the memory that is available.
   */
  public void writeRows(List<ReportRow> rows, RowWriter writer)
      throws IOException, InterruptedException {
    int start = 0;
    while (start < rows.size()) {
      int end = start + loadWindow(rows.subList(start, rows.size()));
      writer.writeRows(rows.subList(start, end));
      start = end;
    }
  }

  @Override
  public void close() {
    reservation.close();
  }

  /** Loads the names of the first rows, and returns the number of those rows. */
  private int loadWindow(List<ReportRow> rows) throws IOException, InterruptedException {
    // A response of many windows reads a catalog that fits only once more.
    if (!hasAllNames && windowCount++ == 1) {
      hasAllNames = loadAllNames();
    }
    if (hasAllNames) {
      return rows.size();
    }
    int rowCount = loadNamesOf(rows);
    while (usedBytes > maxBytes) {
      rowCount =
          loadNamesOf(rows.subList(0, (int) Math.max(1, rowCount * maxBytes / usedBytes / 2)));
    }
    return rowCount;
  }

  private boolean loadAllNames() throws IOException, InterruptedException {
    clearNames();
    visitNames(null, true);
    return usedBytes <= maxBytes;
  }

  /** Takes the rows whose keys fit half of maxBytes, and returns their number. */
  private int loadNamesOf(List<ReportRow> rows) throws IOException, InterruptedException {
    clearNames();
    NavigableSet<Long> rowAdvertisers = new TreeSet<>();
    int rowCount = 0;
    while (rowCount < rows.size() && usedBytes <= maxBytes / 2) {
      ReportRow row = rows.get(rowCount++);
      for (Dimension dimension : keyIndexes.keySet()) {
        Key key = createKey(dimension, row);
        if (!names.containsKey(key) && addBytes(BYTES_PER_KEY)) {
          names.put(key, null);
          rowAdvertisers.add(key.advertiser());
        }
      }
    }
    visitNames(advertiserIndex < 0 ? null : rowAdvertisers, false);
    return rowCount;
  }

  private void visitNames(@Nullable NavigableSet<Long> advertisers, boolean addsKeys)
      throws IOException, InterruptedException {
    source.visitNames(
        advertisers,
        (advertiser, dimension, id, name) -> {
          Key key = new Key(dimension, advertiserIndex < 0 ? ANY_ADVERTISER : advertiser, id);
          String known = names.get(key);
          if (known != null) {
            names.put(key, known.equals(name) ? known : AMBIGUOUS);
          } else if ((addsKeys || names.containsKey(key))
              && addBytes(
                  (addsKeys ? BYTES_PER_KEY : 0) + (long) Character.BYTES * name.length())) {
            names.put(key, name);
          }
        });
  }

  /** Counts byteCount, and returns whether it fits. */
  private boolean addBytes(long byteCount) {
    usedBytes += byteCount;
    if (usedBytes <= maxBytes && !reservation.tryGrow(usedBytes)) {
      if (windowCount == 1) {
        throw ResponseMemory.createOverloadError();
      }
      maxBytes = reservation.getUsableBytes();
    }
    return usedBytes <= maxBytes;
  }

  private void clearNames() {
    names = new HashMap<>();
    usedBytes = 0;
  }

  private Key createKey(Dimension dimension, ReportRow row) {
    return new Key(
        dimension,
        advertiserIndex < 0 ? ANY_ADVERTISER : row.getLongKey(advertiserIndex),
        row.getLongKey(Objects.requireNonNull(keyIndexes.get(dimension))));
  }
}
