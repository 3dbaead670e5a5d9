package com.caravel.adrollup.metadata.catalog;

import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The JSON form of an {@link AdvertiserEntry}, validated and held in about its encoded size. */
@JsonIgnoreProperties("former_currencies")
public final class UploadedEntry {
  private final AdvertiserEntry summary;
  private final Map<String, EncodedNames> namesByField = new LinkedHashMap<>();

  @JsonCreator
  UploadedEntry(
      @JsonProperty("id") String id,
      @JsonProperty("name") @Nullable String name,
      @JsonProperty("currency") @Nullable String currency,
      @JsonProperty("time_zone") @Nullable String timeZone,
      @JsonProperty("accept_repeats") boolean acceptRepeats,
      @JsonProperty("campaigns") @Nullable EncodedNames campaigns,
      @JsonProperty("ad_groups") @Nullable EncodedNames adGroups,
      @JsonProperty("creatives") @Nullable EncodedNames creatives) {
    summary =
        new AdvertiserEntry(
            id, name, currency, timeZone, acceptRepeats, Map.of(), Map.of(), Map.of());
    summary.checkCodesKnown();
    namesByField.put("campaigns", Objects.requireNonNullElse(campaigns, EncodedNames.EMPTY));
    namesByField.put("ad_groups", Objects.requireNonNullElse(adGroups, EncodedNames.EMPTY));
    namesByField.put("creatives", Objects.requireNonNullElse(creatives, EncodedNames.EMPTY));
  }

  /** Returns the entry without the names of its ads. */
  AdvertiserEntry getSummary() {
    return summary;
  }

  /** Returns the content of the entry's document. */
  byte[] encodeContent() {
    byte[] header =
        Json.toBytes(Json.MAPPER.<ObjectNode>valueToTree(summary).remove(namesByField.keySet()));
    List<ByteBuffer> parts = new ArrayList<>();
    parts.add(ByteBuffer.wrap(header, 0, header.length - 1));
    namesByField.forEach(
        (field, names) -> {
          parts.add(StandardCharsets.UTF_8.encode(",\"" + field + "\":"));
          parts.add(names.getJson());
        });
    parts.add(StandardCharsets.UTF_8.encode("}"));
    ByteBuffer content = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(content::put);
    return content.array();
  }
}
