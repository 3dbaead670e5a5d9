package com.caravel.adrollup.testing.history.record;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;

/** One line of a history. Times are from the clients' wall clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "entry")
@JsonSubTypes({
  @JsonSubTypes.Type(value = HistoryEntry.Header.class, name = "history_v2"),
  @JsonSubTypes.Type(value = HistoryEntry.Write.class, name = "write"),
  @JsonSubTypes.Type(value = HistoryEntry.WriteResult.class, name = "write_result"),
  @JsonSubTypes.Type(value = HistoryEntry.Read.class, name = "read"),
  @JsonSubTypes.Type(value = HistoryEntry.Action.class, name = "action"),
  @JsonSubTypes.Type(value = HistoryEntry.ReplicaCount.class, name = "replica_count"),
  @JsonSubTypes.Type(value = HistoryEntry.RevisionPage.class, name = "revision_page"),
  @JsonSubTypes.Type(value = HistoryEntry.Requirements.class, name = "requirements"),
  @JsonSubTypes.Type(value = HistoryEntry.Export.class, name = "export"),
  @JsonSubTypes.Type(value = HistoryEntry.Statement.class, name = "statement"),
  @JsonSubTypes.Type(value = HistoryEntry.WarehouseCopy.class, name = "warehouse_copy"),
  @JsonSubTypes.Type(value = HistoryEntry.Failure.class, name = "failure"),
  @JsonSubTypes.Type(value = HistoryEntry.LogMessage.class, name = "log_message"),
  @JsonSubTypes.Type(value = HistoryEntry.Counters.class, name = "counters"),
  @JsonSubTypes.Type(value = HistoryEntry.Corruption.class, name = "corruption"),
  @JsonSubTypes.Type(value = HistoryEntry.BackupVerification.class, name = "backup_verification"),
  @JsonSubTypes.Type(value = HistoryEntry.Operation.class, name = "operation"),
  @JsonSubTypes.Type(value = HistoryEntry.Outage.class, name = "outage"),
  @JsonSubTypes.Type(value = HistoryEntry.SqlRead.class, name = "sql_read"),
  @JsonSubTypes.Type(value = HistoryEntry.WireRead.class, name = "wire_read"),
  @JsonSubTypes.Type(value = HistoryEntry.Membership.class, name = "membership"),
  @JsonSubTypes.Type(value = HistoryEntry.Isolation.class, name = "isolation"),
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
  record Write(long id, long timeMs, String site, String node, List<Part> parts, boolean columnar)
      implements HistoryEntry {
    /** Ids from this one on are those of further writers, which have their own clocks. */
    public static final long IDS_PER_WRITER = 1L << 40;
  }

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

  /** The start of the final reads of nodes, one replica of each shard. They can start again. */
  record Isolation(List<String> nodes) implements HistoryEntry {}

  /** The final sum of {@code adrollup_stored_events} over nodes, one replica of each shard. */
  record ReplicaCount(List<String> nodes, long storedEventCount) implements HistoryEntry {}

  /** A final page of {@code /v1/raw/revisions} from nodes, one replica of each shard. */
  record RevisionPage(List<String> nodes, Response response) implements HistoryEntry {}

  /** The mechanisms that the run must exercise. */
  record Requirements(List<Mechanism> mechanisms) implements HistoryEntry {}

  /** An export of raw events, whose file the client has summed into the report of read. */
  record Export(Read read) implements HistoryEntry {}

  /** A statement of the run's one chain. A repeated id is the same statement, read again. */
  record Statement(Response response) implements HistoryEntry {}

  /** The final rows by advertiser and hour of a client that has followed the change feed. */
  record WarehouseCopy(long changeCount, List<JsonNode> rows) implements HistoryEntry {}

  /** A failed request of the warehouse or of the billing client. */
  record Failure(String requestKind, Response response) implements HistoryEntry {}

  /** A line of a central node's log. */
  record LogMessage(long timeMs, String node, String message) implements HistoryEntry {
    public boolean reportsDamage() {
      return message.contains("must repair its store");
    }
  }

  /** Lower bounds of the increases of metrics, summed over the central nodes. */
  record Counters(Map<String, Long> increasesByName) implements HistoryEntry {
    public static final String INVALID_SEALS = "adrollup_seal_invalid_total";
  }

  /** Store files of one shard that the run damages at the same time. */
  record Corruption(Map<String, String> fileNamesByNode) implements HistoryEntry {}

  /** The outcome of {@code adrollup backup verify}, which also reads the archived rows. */
  record BackupVerification(boolean passed, String output) implements HistoryEntry {}

  /** An SQL statement, whose result the client has converted into the report of read. */
  record SqlRead(Read read) implements HistoryEntry {}

  /** Like {@link SqlRead}, through the PostgreSQL protocol. */
  record WireRead(Read read) implements HistoryEntry {}

  /** The central nodes to which clients send requests from timeMs on. A split changes them. */
  record Membership(long timeMs, List<String> nodes) implements HistoryEntry {}

  /**
   * A request that was sent to node at timeMs. A successful response has no body here.
   *
   * @param keys the ids of the documents that the response confirmed or listed
   */
  record Operation(
      OperationKind kind, String node, long timeMs, Response response, List<String> keys)
      implements HistoryEntry {}

  /**
   * A period during all of which nodes were lost. It can stand anywhere in the history.
   *
   * @param isCutOff whether nodes ran and clients reached them, but no other node did
   */
  record Outage(String name, long fromMs, long toMs, List<String> nodes, boolean isCutOff)
      implements HistoryEntry {}

  /** The last entry, with the central nodes that the cluster then had. */
  record End(List<String> replicas) implements HistoryEntry {}
}
