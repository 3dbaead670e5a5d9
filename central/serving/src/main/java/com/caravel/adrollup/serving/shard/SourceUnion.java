package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ScanSource;
import java.util.ArrayList;
import java.util.List;

/** The rows of sources that share no event. */
public record SourceUnion(List<ScanSource> sources) implements ScanSource {
  @Override
  public boolean hasArchivedRows(long fromMs, long toMs) {
    return sources.stream().anyMatch(source -> source.hasArchivedRows(fromMs, toMs));
  }

  @Override
  public List<Scan> planScans(ScanRequest request) {
    List<Scan> scans = new ArrayList<>();
    sources.forEach(source -> scans.addAll(source.planScans(request)));
    return scans;
  }

  @Override
  public List<Runnable> listPreparations(ScanRequest request) {
    return sources.stream().flatMap(source -> source.listPreparations(request).stream()).toList();
  }

  @Override
  public TimeRange narrowRange(TimeRange range) {
    long fromMs = range.toMs();
    long toMs = range.fromMs();
    for (ScanSource source : sources) {
      TimeRange part = source.narrowRange(range);
      if (part.fromMs() < part.toMs()) {
        fromMs = Math.min(fromMs, part.fromMs());
        toMs = Math.max(toMs, part.toMs());
      }
    }
    return new TimeRange(fromMs, toMs);
  }
}
