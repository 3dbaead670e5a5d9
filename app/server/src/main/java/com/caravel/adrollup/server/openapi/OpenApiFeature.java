package com.caravel.adrollup.server.openapi;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /openapi.json}, which it merges from the features' fragments at the first request.
 */
public final class OpenApiFeature implements Feature {
  private final Supplier<List<Feature>> features;
  private byte @Nullable [] document;

  public OpenApiFeature(Supplier<List<Feature>> features) {
    this.features = features;
  }

  @Override
  public void install(NodeContext node) {
    node.getRouter()
        .addPublicRoute(
            "/openapi.json",
            exchange -> exchange.sendBytes(200, "application/json", getDocument()));
  }

  private synchronized byte[] getDocument() throws IOException {
    if (document == null) {
      YAMLMapper mapper = new YAMLMapper();
      ObjectNode merged = mapper.createObjectNode();
      for (Feature feature : features.get()) {
        try (InputStream fragment = feature.getClass().getResourceAsStream("openapi.yaml")) {
          if (fragment != null) {
            mergeObjects(merged, mapper.readTree(fragment));
          }
        }
      }
      document = Json.toBytes(merged);
    }
    return document;
  }

  private static void mergeObjects(ObjectNode target, JsonNode source) {
    source.forEachEntry(
        (key, value) -> {
          JsonNode existing = target.putIfAbsent(key, value);
          if (existing instanceof ObjectNode object && value.isObject()) {
            mergeObjects(object, value);
          } else if (existing != null && !existing.equals(value)) {
            throw new IllegalStateException(
                "OpenAPI fragments define key=%s as both %s and %s"
                    .formatted(key, existing, value));
          }
        });
  }
}
