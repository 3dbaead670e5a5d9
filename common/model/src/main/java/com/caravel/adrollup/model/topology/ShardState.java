package com.caravel.adrollup.model.topology;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The lifecycle of a shard. Only active shards answer queries. */
public enum ShardState {
  /** A child of a split, which copies its parent's rows. Releases already wait for it. */
  @JsonProperty("joining")
  JOINING,
  @JsonProperty("active")
  ACTIVE,
  /** The parent of a split, which has stopped folding and waits for its removal. */
  @JsonProperty("retiring")
  RETIRING
}
