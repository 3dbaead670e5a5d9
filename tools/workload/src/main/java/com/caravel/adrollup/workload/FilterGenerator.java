package com.caravel.adrollup.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** Generates filters whose values follow the traffic of one advertiser. Not thread-safe. */
record FilterGenerator(Catalog catalog, int advertiserRank, IndexedRandom random) {
  static final List<String> DIMENSIONS =
      List.of(
          "campaign",
          "ad_group",
          "creative",
          "publisher",
          "placement",
          "country",
          "region",
          "device",
          "os",
          "browser",
          "ad_format");

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  ObjectNode createEqualityFilter(String dimension) {
    return createComparison(dimension, "in", NODES.arrayNode().add(sampleValue(dimension)));
  }

  /** Returns a filter with at most maxDepth levels of any, all and not. */
  ObjectNode createFilter(int maxDepth) {
    if (maxDepth == 0 || random.nextBoolean(80)) {
      return createLeafFilter(random.nextElement(DIMENSIONS));
    }
    ObjectNode filter = NODES.objectNode();
    String operator = random.nextElement(List.of("any", "all", "not"));
    if (operator.equals("not")) {
      filter.set(operator, createFilter(maxDepth - 1));
    } else {
      filter.putArray(operator).add(createFilter(maxDepth - 1)).add(createFilter(maxDepth - 1));
    }
    return filter;
  }

  private ObjectNode createLeafFilter(String dimension) {
    JsonNode value = sampleValue(dimension);
    ArrayNode values = NODES.arrayNode();
    if (value.isTextual() && random.nextBoolean(25)) {
      String text = value.asText();
      int start = random.nextBoolean() ? 0 : random.nextInt(text.length());
      values.add(text.substring(start, Math.min(text.length(), start + 1 + random.nextInt(5))));
      return createComparison(dimension, start == 0 ? "starts_with" : "contains", values);
    }
    values.add(value);
    for (int count = random.nextInt(4); count > 0; count--) {
      values.add(sampleValue(dimension));
    }
    return createComparison(dimension, random.nextBoolean(75) ? "in" : "not_in", values);
  }

  private static ObjectNode createComparison(String dimension, String operator, ArrayNode values) {
    return NODES.objectNode().put("dimension", dimension).put("op", operator).set("values", values);
  }

  private JsonNode sampleValue(String dimension) {
    Catalog.Ad ad = catalog.sampleAd(advertiserRank, random);
    Catalog.Placement placement = catalog.samplePlacement(random);
    return switch (dimension) {
      case "campaign" -> NODES.numberNode(ad.campaign());
      case "ad_group" -> NODES.numberNode(ad.adGroup());
      case "creative" -> NODES.numberNode(ad.creative());
      case "ad_format" -> NODES.textNode(ad.adFormat());
      case "publisher" -> NODES.textNode(placement.publisher());
      case "placement" -> NODES.textNode(placement.placement());
      case "country" -> NODES.textNode(catalog.sampleRegion(placement, random).country());
      case "region" -> NODES.textNode(catalog.sampleRegion(placement, random).region());
      case "device" -> NODES.textNode(catalog.sampleClient(random).device());
      case "os" -> NODES.textNode(catalog.sampleClient(random).os());
      case "browser" -> NODES.textNode(catalog.sampleClient(random).browser());
      default -> throw new IllegalArgumentException("Unknown dimension=" + dimension);
    };
  }
}
