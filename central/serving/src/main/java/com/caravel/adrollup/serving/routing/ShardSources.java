package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.gather.MergeProgress;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.report.GroupSources;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The sources of a query that reads no table: the targets of its session, which can also run an
 * {@link AllNodeExchange}. Confined to the event loop.
 */
final class ShardSources implements GroupSources {
  private final ReportRoute route;
  private final ReportQuery query;
  private final GroupSources targets;

  /** Whether every target has kept its snapshot after its first result. */
  private boolean allKept = true;

  private final BitSet calledTargets = new BitSet();

  ShardSources(ReportRoute route, ReportQuery query) {
    this.route = route;
    this.query = query;
    targets =
        route.context().queries().getGroupOperation().createShardSources(query, route.session());
  }

  @Override
  public int getSourceCount() {
    return targets.getSourceCount();
  }

  @Override
  public CompletableFuture<PartialResult> fetchGroups(int targetIndex, GroupSelection selection) {
    boolean isFirst = !calledTargets.get(targetIndex);
    calledTargets.set(targetIndex);
    return targets
        .fetchGroups(targetIndex, selection)
        .thenApply(
            groups -> {
              allKept &= !isFirst || groups.isTruncated();
              return groups;
            });
  }

  @Override
  public Optional<CompletableFuture<PartialResult>> delegateMerge(
      int targetIndex, GroupSelection selection) {
    return targets.delegateMerge(targetIndex, selection);
  }

  @Override
  public CompletableFuture<Optional<PartialResult>> exchangeGroups(
      Subquery report, int maxRowCount, List<Long> groupCounts) {
    if (!allKept || getSourceCount() == 1) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return new AllNodeExchange(route, query)
        .exchangeGroups(report, maxRowCount, groupCounts, this::storeGroups);
  }

  @Override
  public int getMaxPartCount(ReportQuery subquery) {
    return targets.getMaxPartCount(subquery);
  }

  @Override
  public void reportProgress(MergeProgress progress) {
    targets.reportProgress(progress);
  }

  private List<CompletableFuture<SourceOutput>> storeGroups(
      ExchangePasses.Pass pass, Partitioner partitioner) {
    ShardRequest<PartOperation.Parameters> request =
        new ShardRequest<>(
            query, new PartOperation.Parameters(List.of(), pass.range(), partitioner));
    return IntStream.range(0, getSourceCount())
        .mapToObj(
            index -> route.session().callTarget(index, route.context().partOperation(), request))
        .toList();
  }
}
