package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import com.caravel.adrollup.testing.history.record.Part;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Variant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The writes of a history, by block and slice. */
public final class WriteIndex {
  private record Selection(
      long fromMs, long toMs, @Nullable Long advertiser, List<Integer> campaigns) {}

  private final Map<Selection, List<SliceHistory>> slicesBySelection = new HashMap<>();
  private final NavigableMap<Integer, List<SliceHistory>> slicesByBlock = new TreeMap<>();
  private final NavigableMap<Long, SliceHistory.Attempt> attempts = new TreeMap<>();

  private final Map<Long, List<List<SliceHistory>>> blocksByAdvertiser = new HashMap<>();
  private long maxClockOffsetMs;

  private WriteIndex() {}

  public static WriteIndex readHistory(Path historyPath) throws IOException {
    WriteIndex index = new WriteIndex();
    HistoryFile.readWrites(historyPath, index::addEntry);
    for (List<SliceHistory> slices : index.getBlocks()) {
      index
          .blocksByAdvertiser
          .computeIfAbsent(slices.getFirst().block.getAdvertiser(), _ -> new ArrayList<>())
          .add(slices);
    }
    return index;
  }

  public int getNextBlockId() {
    return slicesByBlock.isEmpty() ? 0 : slicesByBlock.lastKey() + 1;
  }

  public long getNextWriteId() {
    return attempts.isEmpty() ? 0 : attempts.lastKey() + 1;
  }

  /**
   * Returns what was sent but never acknowledged, and a revision of each slice whose winner is
   * unknown, one slice per part. Saving them determines the final state.
   */
  public List<Part> findFinalParts() {
    List<Part> parts = new ArrayList<>();
    for (List<SliceHistory> slices : getBlocks()) {
      for (SliceHistory slice : slices) {
        if (slice.hasUnknownWinner()) {
          parts.add(new Part(slice.block, Variant.REVISION, 1 << slice.index));
        }
        for (Variant variant : slice.findUnacknowledgedVariants()) {
          parts.add(new Part(slice.block, variant, 1 << slice.index));
        }
      }
    }
    return parts;
  }

  /** Returns the identity of the first event of each slice that was sent with several bodies. */
  public List<Map<String, Object>> listRevisedIdentities() {
    return listRevisedSlices().stream()
        .map(slice -> slice.block.getFirstIdentity(slice.index))
        .toList();
  }

  List<SliceHistory> listRevisedSlices() {
    return getBlocks().stream()
        .flatMap(List::stream)
        .filter(slice -> slice.getSentVariants().size() > 1)
        .toList();
  }

  /** Returns the slices of each block. */
  Collection<List<SliceHistory>> getBlocks() {
    return slicesByBlock.values();
  }

  SliceHistory.Attempt getAttempt(long writeId) {
    return Objects.requireNonNull(attempts.get(writeId), "Unknown writeId");
  }

  /** Returns the slices of each block that query selects. */
  List<List<SliceHistory>> selectBlocks(Query query) {
    if (query.campaigns().isEmpty()) {
      return query.advertiser() == null
          ? List.copyOf(getBlocks())
          : blocksByAdvertiser.getOrDefault(query.advertiser(), List.of());
    }
    return query.campaigns().stream()
        .map(campaign -> campaign * Block.BLOCKS_PER_CAMPAIGN)
        .flatMap(id -> slicesByBlock.subMap(id, id + Block.BLOCKS_PER_CAMPAIGN).values().stream())
        .filter(slices -> query.selectsBlock(slices.getFirst().block))
        .toList();
  }

  /** Returns the slices that query selects. Reports of constant days repeat their selections. */
  List<SliceHistory> selectSlices(Query query) {
    return slicesBySelection.computeIfAbsent(
        new Selection(query.fromMs(), query.toMs(), query.advertiser(), query.campaigns()),
        _ -> findSlices(query));
  }

  private List<SliceHistory> findSlices(Query query) {
    return selectBlocks(query).stream()
        .flatMap(List::stream)
        .filter(slice -> query.selectsTime(slice.getTimeMs()))
        .toList();
  }

  private void addEntry(HistoryEntry entry) {
    if (entry instanceof HistoryEntry.Header header) {
      maxClockOffsetMs = header.maxClockOffsetMs();
    } else if (entry instanceof HistoryEntry.Write write) {
      addWrite(write);
    } else if (entry instanceof HistoryEntry.WriteResult result
        && result.response().isSuccessful()) {
      getAttempt(result.writeId()).acknowledgedTimeMs = result.response().timeMs();
    }
  }

  private void addWrite(HistoryEntry.Write write) {
    int eventCount = write.parts().stream().mapToInt(Part::getEventCount).sum();
    var attempt =
        new SliceHistory.Attempt(
            write.id(), write.site(), write.timeMs(), eventCount, maxClockOffsetMs);
    attempts.put(write.id(), attempt);
    for (Part part : write.parts()) {
      List<SliceHistory> slices =
          slicesByBlock.computeIfAbsent(
              part.block().id(),
              _ ->
                  IntStream.range(0, Block.SLICE_COUNT)
                      .mapToObj(index -> new SliceHistory(part.block(), index))
                      .toList());
      for (int slice : part.getSlices()) {
        slices.get(slice).addCopy(part.variant(), attempt);
      }
    }
  }
}
