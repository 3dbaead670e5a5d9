package com.caravel.adrollup.mirror;

import com.fasterxml.jackson.annotation.JsonProperty;

/** What a mirror currently obtains from a site group, from worst to best. */
public enum Connectivity {
  /** No node answers. */
  @JsonProperty("unreachable")
  UNREACHABLE,
  /** Batches can be fetched, but fewer than two caught-up nodes answer. */
  @JsonProperty("no_quorum")
  NO_QUORUM,
  /** Checkpoints are being made. */
  @JsonProperty("connected")
  CONNECTED
}
