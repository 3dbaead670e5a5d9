package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.serving.placement.TableSlot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Chooses among the copies of the slots of one query. Confined to the event loop. */
final class HolderRanker {
  private final RoutingContext context;
  private final ReportQuery query;
  private final Exclusions exclusions;
  private final Map<String, Integer> preferenceCountsByNode = new HashMap<>();

  HolderRanker(RoutingContext context, ReportQuery query, Exclusions exclusions) {
    this.context = context;
    this.query = query;
    this.exclusions = exclusions;
  }

  /**
   * Orders the usable holders. An advertiser keeps to one copy, so that only one page cache needs
   * its rows; but a summary's reports are too many for one node. Partitions avoid sharing a node.
   */
  List<String> rankHolders(TableSlot slot) {
    List<String> holders = new ArrayList<>(context.catalog().getPlacement().listHolders(slot));
    Collections.rotate(
        holders,
        slot.isSummary()
            ? context.environment().random().nextInt()
            : GroupHash.hashLong(TablePlan.getAdvertiser(query)) / TableSlot.BUCKET_COUNT);
    holders.removeAll(exclusions.nodes);
    holders.sort(
        Comparator.comparingInt(
            name ->
                slot.partitionCount() == 1 && query.advertiser() != null
                    ? 0
                    : preferenceCountsByNode.getOrDefault(name, 0)));
    List<String> ranked = new ArrayList<>(context.queries().rankNodes(holders, query));
    ranked.sort(Comparator.comparing(context::isSuspect));
    if (!ranked.isEmpty()) {
      preferenceCountsByNode.merge(ranked.getFirst(), 1, Integer::sum);
    }
    return ranked;
  }
}
