package com.caravel.adrollup.benchmarks.serving;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.serving.build.BuildLimits;
import com.caravel.adrollup.serving.build.InputRows;
import com.caravel.adrollup.serving.build.TableFileBuilder;
import com.caravel.adrollup.serving.build.TableTooLargeException;
import com.caravel.adrollup.serving.scan.TableRead;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.system.LocalDisk;
import com.caravel.adrollup.workload.Catalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The serving tables of {@link EventDays}: for each span, one for each group of advertisers. */
final class GeneratedTables implements AutoCloseable {
  private static final int BATCH_EVENT_COUNT = 1 << 16;

  /** The large advertiser has tables of its own, and the others share these many. */
  private static final int SHARED_FAMILY_COUNT = 4;

  final List<TableFile> tables = new ArrayList<>();

  /** The CPU time of the builders, and their events. Both are 0 if all files existed. */
  final AtomicLong buildNanos = new AtomicLong();

  final AtomicLong builtEventCount = new AtomicLong();

  private final EventDays days;
  private final List<Dimension> allDimensions;
  private final LongFunction<Event> events;
  private final long largeAdvertiser;
  private final Disk disk;

  /** Opens the tables in {@code directory}, after building those that are missing. */
  GeneratedTables(
      Path directory,
      EventDays days,
      Catalog catalog,
      List<Dimension> allDimensions,
      int spanDayCount,
      BuildLimits limits)
      throws IOException {
    this.allDimensions = allDimensions;
    this.days = days;
    events = days.createEvents(catalog);
    largeAdvertiser = catalog.getAdvertiserId(days.rank == null ? 0 : days.rank);
    disk = new LocalDisk(Files.createDirectories(directory));
    List<String> paths =
        IntStream.range(0, Math.ceilDiv(days.dayCount, spanDayCount))
            .parallel()
            .mapToObj(
                span ->
                    buildSpan(
                        span * spanDayCount,
                        Math.min(days.dayCount, (span + 1) * spanDayCount),
                        limits))
            .flatMap(List::stream)
            .toList();
    for (String path : paths) {
      tables.add(TableFile.open(disk, path));
    }
  }

  /** Returns the tables that can have events of {@code query}. */
  List<TableRead> listReads(ReportQuery query) {
    return tables.stream()
        .filter(
            table ->
                table.getSpec().fromMs() < query.toMs() && table.getSpec().toMs() > query.fromMs())
        .filter(table -> !table.listSections(query.advertiser()).isEmpty())
        .map(TableRead::new)
        .toList();
  }

  /** Builds a table of the events in {@code range}, which lies within one quarter hour. */
  TableFile buildEdgeTable(TimeRange range, @Nullable Long advertiser) throws IOException {
    long fromMs = Grain.QUARTER_HOUR.getCellStart(range.fromMs());
    TableSpec spec =
        new TableSpec(
            "edge-" + range,
            fromMs,
            fromMs + TableSpec.CELL_MS,
            allDimensions,
            TablePartition.WHOLE);
    try (TableFileBuilder builder =
        new TableFileBuilder(
            disk, "edge", spec, BuildLimits.DEFAULT.withBytesPerEvent(0), _ -> {})) {
      builder.addRows(
          convertEvents(
              LongStream.range(days.findIndex(range.fromMs()), days.findIndex(range.toMs()))
                  .mapToObj(events)
                  .filter(event -> advertiser == null || advertiser == event.advertiser())
                  .toList()));
      builder.finishTable(new byte[0]);
    }
    TableFile table = TableFile.open(disk, "edge");
    disk.delete("edge");
    return table;
  }

  @Override
  public void close() {
    tables.forEach(TableFile::close);
  }

  private List<String> buildSpan(int startDay, int endDay, BuildLimits limits) {
    List<String> paths =
        IntStream.range(0, days.rank == null ? 1 + SHARED_FAMILY_COUNT : 1)
            .mapToObj(family -> "days-%02d-%02d-family-%d".formatted(startDay, endDay, family))
            .toList();
    if (!disk.exists(paths.getLast())) {
      try {
        buildTables(paths, startDay, endDay, limits, List.of());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return paths;
  }

  /** Omits a dimension with too many values, as a node does, but from all of the span's tables. */
  private void buildTables(
      List<String> paths, int startDay, int endDay, BuildLimits limits, List<Dimension> omitted)
      throws IOException {
    List<TableFileBuilder> builders = new ArrayList<>();
    try {
      fillTables(builders, paths, startDay, endDay, limits, omitted);
    } catch (TableTooLargeException e) {
      for (TableFileBuilder builder : builders) {
        builder.close();
      }
      buildTables(
          paths,
          startDay,
          endDay,
          limits,
          Stream.concat(omitted.stream(), Stream.of(e.getOmittableDimension().orElseThrow(() -> e)))
              .toList());
    }
  }

  private void fillTables(
      List<TableFileBuilder> builders,
      List<String> paths,
      int startDay,
      int endDay,
      BuildLimits limits,
      List<Dimension> omitted)
      throws IOException {
    List<Dimension> dimensions =
        allDimensions.stream().filter(dimension -> !omitted.contains(dimension)).toList();
    long fromMs = EventDays.START_MS + startDay * EventDays.DAY_MS;
    long toMs = EventDays.START_MS + endDay * EventDays.DAY_MS;
    for (int family = 0; family < paths.size(); family++) {
      TableSpec spec =
          new TableSpec("family-" + family, fromMs, toMs, dimensions, TablePartition.WHOLE);
      builders.add(new TableFileBuilder(disk, paths.get(family), spec, limits, _ -> {}));
    }
    long endIndex = days.findIndex(toMs);
    for (long start = days.findIndex(fromMs); start < endIndex; start += BATCH_EVENT_COUNT) {
      Map<Integer, List<Event>> eventsByFamily =
          LongStream.range(start, Math.min(endIndex, start + BATCH_EVENT_COUNT))
              .mapToObj(events)
              .collect(Collectors.groupingBy(event -> findFamily(event.advertiser())));
      for (Map.Entry<Integer, List<Event>> entry : eventsByFamily.entrySet()) {
        InputRows rows = InputRows.fromEvents(entry.getValue(), dimensions);
        buildNanos.addAndGet(-readCpuNanos());
        builders.get(entry.getKey()).addRows(rows);
        buildNanos.addAndGet(readCpuNanos());
      }
    }
    for (TableFileBuilder builder : builders) {
      buildNanos.addAndGet(-readCpuNanos());
      try (builder) {
        builder.finishTable(new byte[0]);
      } finally {
        buildNanos.addAndGet(readCpuNanos());
      }
    }
    builtEventCount.addAndGet(endIndex - days.findIndex(fromMs));
  }

  private int findFamily(long advertiser) {
    return advertiser == largeAdvertiser ? 0 : 1 + (int) (advertiser % SHARED_FAMILY_COUNT);
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private InputRows convertEvents(List<Event> batch) {
    return InputRows.fromEvents(batch, allDimensions);
  }
}
