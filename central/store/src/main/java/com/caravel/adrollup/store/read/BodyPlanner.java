package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.SavedTimeIndex;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Version;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Implements {@link SavedRows#selectBodies} for one request. A retraction is a copy of a row with
 * the same time of saving, so that row is in the range too, and both are left out.
 */
final class BodyPlanner {
  /** The rows of one run that are selected, by their distances from its start. */
  private record SelectedRun(Segment segment, RowRun run, BitSet rows) {}

  private final ScanRequest request;
  private final long advertiser;
  private final List<SelectedRun> runs = new ArrayList<>();

  /** The number of retractions of each checksum term that have yet to cancel a row. */
  private final Map<Long, Integer> retractionCountsByTerm = new HashMap<>();

  private final LongStream.Builder retractionTimesMs = LongStream.builder();

  private BodyPlanner(ScanRequest request) {
    this.request = request;
    advertiser = Objects.requireNonNull(request.advertiser(), "request.advertiser");
  }

  static List<Scan> planScans(Version version, ScanRequest request, SavedRange range) {
    BodyPlanner planner = new BodyPlanner(request);
    for (Segment segment : version.findSegments(request.fromMs(), request.toMs())) {
      SavedTimeIndex index = segment.getSavedTimeIndex();
      if (index.hasLaterRows(range.fromMs()) && index.hasEarlierRows(range.toMs())) {
        planner.addSegment(segment, range);
      }
    }
    planner.cancelRetractions();
    return planner.createScans();
  }

  private void addSegment(Segment segment, SavedRange range) {
    SavedTimeIndex index = segment.getSavedTimeIndex();
    for (RowRun run :
        RowRun.sliceRuns(segment.createRuns(advertiser), request.fromMs(), request.toMs())) {
      if (Sections.isVoid(run.sectionId())) {
        continue;
      }
      BitSet rows = index.selectRows(range, run.startRow(), run.endRow());
      if (Sections.isSuperseded(run.sectionId())) {
        rows.andNot(index.selectSupersededVoids(run.startRow(), run.endRow()));
      }
      if (Sections.isRetraction(run.sectionId())) {
        SavedTimeIndex.visitRows(
            run,
            rows,
            run.startRow(),
            (_, block, row, term) -> {
              retractionCountsByTerm.merge(term, 1, Integer::sum);
              retractionTimesMs.add(block.getTimeMs(row));
            });
      } else {
        runs.add(new SelectedRun(segment, run, rows));
      }
    }
  }

  private void cancelRetractions() {
    long[] timesMs = retractionTimesMs.build().sorted().distinct().toArray();
    for (SelectedRun selected : runs) {
      for (RowRun part : selected.run().selectTimes(timesMs)) {
        SavedTimeIndex.visitRows(
            part,
            selected.rows(),
            selected.run().startRow(),
            (position, _, _, term) -> {
              if (retractionCountsByTerm.containsKey(term)) {
                retractionCountsByTerm.computeIfPresent(
                    term, (_, count) -> count == 1 ? null : count - 1);
                selected.rows().clear(position);
              }
            });
      }
    }
    if (!retractionCountsByTerm.isEmpty()) {
      throw new CorruptStoreException(
          "%d retractions of advertiser=%d from fromMs=%d have no row"
              .formatted(retractionCountsByTerm.size(), advertiser, request.fromMs()));
    }
  }

  private List<Scan> createScans() {
    ReadBuffers buffers = new ReadBuffers();
    List<Scan> scans = new ArrayList<>();
    for (SelectedRun selected : runs) {
      List<Scan> sections = new ArrayList<>();
      selected
          .segment()
          .addScan(
              buffers,
              selected.run().sectionId(),
              advertiser,
              request.fromMs(),
              request.toMs(),
              sections);
      SelectedScan.addScan(sections.getFirst(), selected.rows(), /* isRetraction= */ false, scans);
    }
    return scans;
  }
}
