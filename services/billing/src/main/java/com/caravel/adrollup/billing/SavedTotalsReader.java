package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.ConflictOrder;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.reconcile.Hours;
import com.caravel.adrollup.reconcile.Reconciler;
import com.caravel.adrollup.reconcile.SnapshotOperation;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.store.ExportRequest;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.RowExport;
import com.caravel.adrollup.store.StoreSnapshot;
import java.lang.ref.SoftReference;
import java.math.BigInteger;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.LongStream;

/** Computes {@link SavedTotals} from the raw rows of all shards. Thread-safe; methods block. */
public final class SavedTotalsReader {
  private static final int BATCH_ROW_COUNT = 4_096;

  record Rows(List<StatementRow> items) {}

  record SumBodies(SavedTotals.Selection selection) implements SnapshotOperation.Read<Rows> {
    @Override
    public Rows mergeResults(List<Rows> results) {
      return new Rows(results.stream().flatMap(result -> result.items().stream()).toList());
    }
  }

  private record CachedRows(List<HourDigest> hours, Rows rows) {}

  private final QueryService queries;
  private final SnapshotOperation<SumBodies, Rows> operation;

  /** Lets a request continue where one that timed out has stopped. Guarded by this. */
  private SoftReference<Map<SumBodies, CachedRows>> cache = new SoftReference<>(null);

  public SavedTotalsReader(QueryService queries) {
    this.queries = queries;
    operation =
        new SnapshotOperation<>(
            "saved_totals",
            SumBodies.class,
            Rows.class,
            queries.getEnvironment().loop(),
            task ->
                Reconciler.createThreadFactory(queries.getEnvironment().threads())
                    .newThread(task)
                    .start(),
            this::readSnapshot);
  }

  /** Makes this instance answer the readers of all nodes from this node's replica. */
  public void registerOperation() {
    queries.registerOperation(operation);
  }

  /** Returns the sums of selection in key order. Each UTC day is a query of its own. */
  public List<StatementRow> queryTotals(
      SavedTotals.Selection selection, CompletenessRequirement requirement)
      throws InterruptedException {
    CampaignSums sums = new CampaignSums();
    for (long fromMs = selection.range().fromMs();
        fromMs < selection.range().toMs();
        fromMs = Grain.DAY.getCellEnd(fromMs)) {
      long toMs = Math.min(Grain.DAY.getCellEnd(fromMs), selection.range().toMs());
      ReportQuery query =
          ReportQuery.builder(fromMs, toMs)
              .advertiser(selection.advertiser())
              .options(new ReportOptions(requirement, false, null, false))
              .build();
      var request = new ShardRequest<>(query, new SumBodies(selection.withRange(fromMs, toMs)));
      Rows rows =
          StatementGate.awaitQuery(
              queries.runQuery(
                  query,
                  QueryKind.BACKGROUND,
                  attempt -> operation.gatherResult(request, attempt.getSession())));
      rows.items().forEach(sums::addRow);
    }
    return sums.listRows();
  }

  private synchronized Rows readSnapshot(SumBodies request, StoreSnapshot snapshot) {
    TimeRange range = request.selection().range();
    if (range.fromMs() < snapshot.getRetention().rawFloorMs()) {
      throw StatementGate.createError("raw rows have expired during the request");
    }
    Map<SumBodies, CachedRows> rowsByRequest = cache.get();
    if (rowsByRequest == null) {
      rowsByRequest = new HashMap<>();
      cache = new SoftReference<>(rowsByRequest);
    }
    List<HourDigest> hours = Hours.listHours(snapshot, range);
    CachedRows cached = rowsByRequest.get(request);
    if (cached == null || !cached.hours().equals(hours)) {
      cached = new CachedRows(hours, sumBodies(request.selection(), snapshot));
      rowsByRequest.put(request, cached);
    }
    return cached.rows();
  }

  private static Rows sumBodies(SavedTotals.Selection selection, StoreSnapshot snapshot) {
    TimeRange range = selection.range();
    RowExport export =
        snapshot.exportAllBodies(
            new ExportRequest(
                range.fromMs(), range.toMs(), selection.advertiser(), HashRange.FULL));
    CampaignSums sums = new CampaignSums();
    // The bodies of an identity have one event time, by which the export is ordered.
    Map<EventIdentity, Event> winners = new HashMap<>();
    long timeMs = Long.MIN_VALUE;
    for (EventBatch batch = export.readBatch(BATCH_ROW_COUNT);
        batch != null;
        batch = export.readBatch(BATCH_ROW_COUNT)) {
      for (Event body : batch.toEvents()) {
        if (body.eventTimeMs() != timeMs) {
          addEvents(winners.values(), sums);
          winners = new HashMap<>();
          timeMs = body.eventTimeMs();
        }
        if (body.savedAtMs() < selection.savedBeforeMs()) {
          winners.merge(body.getIdentity(), body, BinaryOperator.minBy(ConflictOrder.WINNER_FIRST));
        }
      }
    }
    addEvents(winners.values(), sums);
    return new Rows(sums.listRows());
  }

  private static void addEvents(Collection<Event> events, CampaignSums sums) {
    for (Event event : events) {
      if (!event.isVoid()) {
        LongStream values =
            LongStream.of(
                event.type() == EventType.IMPRESSION ? 1 : 0,
                event.type() == EventType.CLICK ? 1 : 0,
                event.type() == EventType.CONVERSION ? 1 : 0,
                event.costMicros(),
                event.revenueMicros());
        sums.addRow(
            StatementRow.of(
                event.advertiser(),
                event.campaign(),
                values.mapToObj(BigInteger::valueOf).toList()));
      }
    }
  }
}
