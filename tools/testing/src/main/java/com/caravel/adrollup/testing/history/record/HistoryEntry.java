package com.caravel.adrollup.testing.history.record;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** One line of a history. Times are from the clients' wall clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "entry")
@JsonSubTypes({
  @JsonSubTypes.Type(value = HistoryEntry.Header.class, name = "history_v1"),
  @JsonSubTypes.Type(value = HistoryEntry.Write.class, name = "write"),
  @JsonSubTypes.Type(value = HistoryEntry.WriteResult.class, name = "write_result"),
  @JsonSubTypes.Type(value = HistoryEntry.Read.class, name = "read"),
  @JsonSubTypes.Type(value = HistoryEntry.Action.class, name = "action"),
  @JsonSubTypes.Type(value = HistoryEntry.ReplicaCount.class, name = "replica_count"),
  @JsonSubTypes.Type(value = HistoryEntry.RevisionPage.class, name = "revision_page"),
  @JsonSubTypes.Type(value = HistoryEntry.End.class, name = "end"),
})
public sealed interface HistoryEntry {
  /**
   * The first entry of a run, and of each resumption.
   *
   * @param maxClockOffsetMs how far a node's clock may differ from the clients'; 0 on one machine
   */
  record Header(List<String> sites, long maxLagMs, long maxClockOffsetMs) implements HistoryEntry {}

  /** An ingest request, which is on disk before it is sent. */
  record Write(long id, long timeMs, String site, String node, List<Part> parts)
      implements HistoryEntry {}

  /** The outcome of the write with writeId. */
  record WriteResult(long writeId, Response response) implements HistoryEntry {}

  /**
   * A report request that was sent at timeMs, and its outcome.
   *
   * @param isolated whether all writes had ended and node was its shard's only running replica
   */
  record Read(long timeMs, String node, boolean isolated, Query query, Response response)
      implements HistoryEntry {}

  /** A fault, the recovery from one, or an operator's command. */
  record Action(long timeMs, String name, String detail) implements HistoryEntry {}

  /** The final sum of {@code adrollup_stored_events} over nodes, one replica of each shard. */
  record ReplicaCount(List<String> nodes, long storedEventCount) implements HistoryEntry {}

  /** A final page of {@code /v1/raw/revisions} from nodes, one replica of each shard. */
  record RevisionPage(List<String> nodes, Response response) implements HistoryEntry {}

  /** The last entry, with the central nodes that the cluster then had. */
  record End(List<String> replicas) implements HistoryEntry {}
}
