package com.caravel.adrollup.benchmarks.compare;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;

/**
 * What one system achieved.
 *
 * @param figures values by label
 * @param answers the rows of each answered request on the history, by the request's JSON
 */
record Measurement(String version, Map<String, Double> figures, Map<String, JsonNode> answers) {}
