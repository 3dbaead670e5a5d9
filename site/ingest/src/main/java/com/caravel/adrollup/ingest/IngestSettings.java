package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.settings.Setting;
import java.util.List;

/** The cluster settings of event ingestion. */
public final class IngestSettings {
  public static final Setting<Long> MAX_REQUEST_SIZE =
      Setting.ofBytes(
          "max_request_size", "32MiB", "Size limit of a request with events, after decompression.");

  public static final List<Setting<?>> ALL = List.of(MAX_REQUEST_SIZE);

  private IngestSettings() {}
}
