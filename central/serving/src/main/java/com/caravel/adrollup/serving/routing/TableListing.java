package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.lifecycle.DayCoverage;
import com.caravel.adrollup.serving.lifecycle.StoredTable;
import com.caravel.adrollup.serving.lifecycle.TableStore;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.routing.TableProtocol.CoverageRequest;
import com.caravel.adrollup.serving.routing.TableProtocol.CoverageResponse;
import com.caravel.adrollup.serving.routing.TableProtocol.LookupRequest;
import com.caravel.adrollup.serving.routing.TableProtocol.LookupResponse;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Tells coordinators which verified tables this node has. Confined to the event loop. */
record TableListing(NodeEnvironment environment, TableStore store) {
  /** Shards that cannot confirm an open day's last few cutoffs hardly confirm an earlier one. */
  private static final int MAX_COVERAGES_PER_DAY = 4;

  void registerEndpoints() {
    Rpc rpc = environment.rpc();
    rpc.register(
        TableProtocol.LOOKUP,
        (_, request) ->
            CompletableFuture.completedFuture(Message.of(lookUpTables(request.body()))));
    rpc.register(
        TableProtocol.SUM_DIGESTS,
        (_, request) -> CompletableFuture.completedFuture(Message.of(sumDigests(request.body()))));
    rpc.register(
        TableProtocol.LIST_COVERAGES,
        (_, request) ->
            CompletableFuture.completedFuture(Message.of(listCoverages(request.body()))));
  }

  private LookupResponse lookUpTables(LookupRequest request) {
    environment.checkDiskNotStalled();
    return new LookupResponse(
        request.slots().stream().map(slot -> describeSlot(slot, request.advertiser())).toList());
  }

  private TableProtocol.DigestResponse sumDigests(TableProtocol.DigestRequest request) {
    environment.checkDiskNotStalled();
    List<DigestMap> digestsBySlot = new ArrayList<>();
    for (TableSlot slot : request.slots()) {
      SortedMap<Long, RowDigest> digestsByDay = new TreeMap<>();
      for (StoredTable table :
          store.listTables(slot, request.range().fromMs(), request.range().toMs())) {
        TableKey key = table.getManifest().id().key();
        if (key.saved().isSealed()) {
          digestsByDay.put(key.dayStartMs(), table.getManifest().digests().sumDigests());
        }
      }
      digestsBySlot.add(DigestMap.of(digestsByDay));
    }
    return new TableProtocol.DigestResponse(digestsBySlot);
  }

  private TableProtocol.SlotTables describeSlot(TableSlot slot, long advertiser) {
    Map<String, List<Long>> daysByOmittedDimension = new TreeMap<>();
    for (StoredTable table : store.listTables(slot, 0, Long.MAX_VALUE)) {
      for (Dimension dimension : listMissingDimensions(table)) {
        daysByOmittedDimension
            .computeIfAbsent(dimension.getFieldName(), _ -> new ArrayList<>())
            .add(table.getManifest().id().key().dayStartMs());
      }
    }
    return new TableProtocol.SlotTables(
        store.listCoverages(slot, advertiser, 0, Long.MAX_VALUE).stream()
            .map(coverage -> new TableSpan(coverage.dayStartMs(), coverage.cutoffMs()))
            .toList(),
        daysByOmittedDimension);
  }

  private List<Dimension> listMissingDimensions(StoredTable table) {
    return table.getManifest().listMissingDimensions(environment.topology().schema());
  }

  private CoverageResponse listCoverages(CoverageRequest request) {
    environment.checkDiskNotStalled();
    return new CoverageResponse(
        request.slots().stream().map(slot -> listSlotCoverages(request, slot)).toList());
  }

  private List<DayCoverage> listSlotCoverages(CoverageRequest request, TableSlot slot) {
    long fromMs = request.range().fromMs();
    long toMs = request.range().toMs();
    Predicate<StoredTable> lacksDimension =
        table ->
            listMissingDimensions(table).stream()
                .anyMatch(dimension -> request.dimensions().contains(dimension.getFieldName()));
    Map<Long, List<DayCoverage>> coveragesByDay =
        store.listCoverages(slot, request.advertiser(), fromMs, toMs).stream()
            .collect(
                Collectors.groupingBy(
                    DayCoverage::dayStartMs,
                    TreeMap::new,
                    Collectors.toCollection(ArrayList::new)));
    store.listTables(slot, fromMs, toMs).stream()
        .filter(lacksDimension)
        .forEach(table -> coveragesByDay.remove(table.getManifest().id().key().dayStartMs()));
    List<DayCoverage> coverages = new ArrayList<>();
    coveragesByDay.forEach(
        (day, ofDay) -> {
          Optional.ofNullable(store.findReplaced(new TableKey(slot, day)))
              .filter(lacksDimension.negate())
              .flatMap(table -> table.getManifest().findDigest(request.advertiser()))
              .ifPresent(
                  digest ->
                      ofDay.add(
                          ofDay.size() - 1,
                          new DayCoverage(day, SavedRange.SEALED_CUTOFF_MS, digest)));
          coverages.addAll(
              ofDay.subList(Math.max(0, ofDay.size() - MAX_COVERAGES_PER_DAY), ofDay.size()));
        });
    return coverages;
  }
}
