package com.caravel.adrollup.query.coordinator;

import com.fasterxml.jackson.databind.JsonNode;

/** Describes a running query to an operator. */
public record QueryInfo(String id, long elapsedMs, JsonNode query) {}
