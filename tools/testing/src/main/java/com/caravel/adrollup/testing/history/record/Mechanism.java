package com.caravel.adrollup.testing.history.record;

import org.jspecify.annotations.Nullable;

/** A part of the product that a run can be required to exercise, as its history must prove. */
public enum Mechanism {
  COLUMNAR_WRITE("columnar writes acknowledged"),
  HTTP2_WRITE("HTTP/2 writes acknowledged"),
  CHANGE_FEED("changes that the warehouse applied"),
  STRIPED_QUERY("striped queries", "adrollup_striped_queries_total"),
  DELEGATED_MERGE("ranges merged on the shards' nodes", "adrollup_delegated_merges_total"),
  TABLE_SCAN("scans of serving tables", "adrollup_serving_scans_total"),
  ARCHIVE_READ("bytes read from the archive", "adrollup_archive_read_bytes_total"),
  BACKUP("backups written"),
  SEAL_BUILD("sealed days built"),
  SEAL_ADOPTION("sealed days adopted"),
  SEALED_DAY_BACKFILL("events backfilled into a day after it was sealed"),
  SEALED_DAY_CORRECTION("events corrected after their day was sealed"),
  ONE_CORRUPT_REPLICA("corruptions detected on one replica"),
  THREE_CORRUPT_REPLICAS("corruptions detected on all three replicas"),
  CONSTANT_DAY_REPORT("reports of constant days compared with the recount during the load"),
  DECLARED_REPORT("reports by a declared dimension compared with the recount during the load"),
  SQL_QUERY("SQL statements checked"),
  WIRE_QUERY("SQL statements checked through the PostgreSQL protocol"),
  EXPORT("exports checked"),
  STATEMENT_ADJUSTMENT("adjustments in statements");

  private final String description;
  private final @Nullable String metricName;

  Mechanism(String description) {
    this(description, null);
  }

  Mechanism(String description, @Nullable String metricName) {
    this.description = description;
    this.metricName = metricName;
  }

  /** Returns the name of the mechanism's count in the check's report. */
  public String getDescription() {
    return description;
  }

  /** Returns the central nodes' counter that proves the mechanism, if one does. */
  public @Nullable String getMetricName() {
    return metricName;
  }
}
