package com.caravel.adrollup.model.topology;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The lifecycle of a site group. Each transition is one topology version. */
public enum GroupState {
  /** Mirrored, but without writes and absent from answers, so its machines may still be down. */
  @JsonProperty("provisioning")
  PROVISIONING,
  /** Part of its site's watermark, but without writes until every new checkpoint implies that. */
  @JsonProperty("joining")
  JOINING,
  @JsonProperty("active")
  ACTIVE,
  /** Refuses writes, and is removed once its whole log is released. */
  @JsonProperty("draining")
  DRAINING,
  /** A retired group that is mirrored again. It refuses writes and is absent from answers. */
  @JsonProperty("recovering")
  RECOVERING
}
