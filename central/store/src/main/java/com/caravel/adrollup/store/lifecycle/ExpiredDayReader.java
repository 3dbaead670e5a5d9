package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.ExpiredDays;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.read.RollupDigester;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.store.version.Version;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads {@link ExpiredDays} from the store's current version. */
record ExpiredDayReader(StoreState state) implements ExpiredDays {
  @Override
  public List<Day> listDays(TimeRange range) {
    StoreView view = state.getView();
    Retention retention = view.progress().retention();
    long fromMs = Math.max(0, Math.max(range.fromMs(), retention.rollupFloorMs()));
    long toMs = Math.min(range.toMs(), retention.rawFloorMs());
    return LongStream.iterate(
            Grain.DAY.getCellStart(fromMs), startMs -> startMs < toMs, Grain.DAY::getCellEnd)
        .mapToObj(startMs -> describeDay(view, startMs))
        .toList();
  }

  @Override
  public @Nullable Long computeDigest(Day day, Set<Long> excludedAdvertisers) {
    Version version = state.pinView().version();
    try {
      List<Partition> partitions = version.getDay(day.startMs());
      return listFiles(partitions).equals(day.files())
          ? RollupDigester.computeDigest(
              partitions,
              state.getDirectory().environment().topology().schema(),
              excludedAdvertisers,
              () -> listFiles(state.getView().version().getDay(day.startMs())).equals(day.files()))
          : null;
    } finally {
      version.release();
    }
  }

  private Day describeDay(StoreView view, long startMs) {
    List<Partition> partitions = view.version().getDay(startMs);
    // A floor becomes durable with the flush of the last rows before it.
    boolean isComparable =
        startMs < view.getDurableRetention().rawFloorMs()
            && !state.getQuarantine().isDamaged(startMs);
    // Without a rollup floor, a range has every day since 1970.
    return partitions.isEmpty()
        ? new Day(startMs, List.of(), isComparable, /* hasRawRows= */ false)
        : new Day(
            startMs,
            listFiles(partitions),
            isComparable,
            !partitions.stream().allMatch(Partition::hasExpired));
  }

  private static List<SnapshotDescriptor.FileEntry> listFiles(List<Partition> partitions) {
    return Partition.listFiles(partitions).stream().map(DataFile::getEntry).toList();
  }
}
