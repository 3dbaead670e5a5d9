package com.caravel.adrollup.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** A body for {@code POST /v1/query}, with the categories under which its latency is reported. */
public record GeneratedQuery(
    QueryClass queryClass, boolean isLargeAdvertiser, ObjectNode request) {}
