package com.caravel.adrollup.engine;

import com.caravel.adrollup.engine.gather.ShardFetcher;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.result.TextColumn;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeGrain;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs reports on {@link TestShards}, with requests and results in their wire formats. */
final class TestReports {
  private TestReports() {}

  static CompletableFuture<PartialResult> gatherReport(
      ShardEngine engine, TestShards shards, ReportQuery query, int maxRowCount) {
    Cancellation cancellation = new Cancellation();
    List<CompletableFuture<ShardPlan>> plans =
        shards.snapshots.stream().map(snapshot -> engine.planQuery(query, snapshot)).toList();
    ShardFetcher fetcher =
        (shardIndex, selection) ->
            plans
                .get(shardIndex)
                .thenCompose(
                    plan ->
                        engine.execute(
                            plan,
                            Json.convertMessage(selection, GroupSelection.class),
                            cancellation))
                .thenApply(
                    result ->
                        PartialResultCodec.decodeResult(PartialResultCodec.encodeResult(result)));
    return engine
        .gatherReport(
            new Subquery(query),
            maxRowCount,
            shards.snapshots.size(),
            fetcher,
            cancellation,
            Priority.LOW)
        .whenComplete((_, _) -> plans.forEach(plan -> plan.resultNow().close()));
  }

  static ArrayNode formatRows(ReportQuery query, PartialResult report) {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    for (int row = 0; row < report.getRowCount(); row++) {
      ObjectNode target = rows.addObject();
      for (int keyIndex = 0; keyIndex < query.groupBy().size(); keyIndex++) {
        GroupKey key = query.groupBy().get(keyIndex);
        KeyColumn column = report.getKeyColumn(keyIndex);
        switch (key) {
          case TimeGrain grain when !grain.isCyclic() ->
              target.put(
                  key.getFieldName(),
                  query.timeZone().toOffsetTime(report.getLongKey(keyIndex, row)).toString());
          case GroupKey _ when column instanceof TextColumn ->
              target.put(
                  key.getFieldName(),
                  new String(report.getTextKey(keyIndex, row), StandardCharsets.UTF_8));
          default -> target.put(key.getFieldName(), report.getLongKey(keyIndex, row));
        }
      }
      for (Metric metric : query.metrics()) {
        if (!metric.isRatio()) {
          target.put(metric.getFieldName(), report.getSums(metric).getBigInteger(row));
        } else if (Double.isNaN(report.getRatio(metric, row))) {
          target.putNull(metric.getFieldName());
        } else {
          target.put(metric.getFieldName(), report.getRatio(metric, row));
        }
      }
    }
    return rows;
  }
}
