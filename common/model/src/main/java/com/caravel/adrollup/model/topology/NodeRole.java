package com.caravel.adrollup.model.topology;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The kind of a node process. */
public enum NodeRole {
  @JsonProperty("site")
  SITE,
  @JsonProperty("central")
  CENTRAL
}
