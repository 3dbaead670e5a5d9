package com.caravel.adrollup.cli.export;

import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.ApiResponse;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Follows the cursors of a route under {@code /v1/raw}. */
public final class RawPages {
  public static final int PAGE_SIZE = 5_000;

  private static final int MAX_PAGE_SIZE = 10_000;
  private static final ObjectReader VALUE_READER =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** A page whose items are NDJSON. */
  record LinePage(ByteArrayOutputStream lines, int itemCount, JsonNode completeness) {}

  private final ApiClient client;
  private final String listName;
  private final ObjectNode request;

  /** Pages through listName. The cursor and limit of request are overwritten. */
  public RawPages(ApiClient client, String listName, ObjectNode request) {
    this.client = client;
    this.listName = listName;
    this.request = request.deepCopy().without("cursor");
  }

  public boolean hasNextPage() {
    return !request.path("cursor").isNull();
  }

  public JsonNode fetchNextPage(long maxItemCount) throws IOException, InterruptedException {
    JsonNode page = sendRequest(Math.min(maxItemCount, PAGE_SIZE)).parseJson();
    request.set("cursor", page.get("next_cursor"));
    return page;
  }

  /** Works like {@link #fetchNextPage}, but copies the items' bytes instead of parsing them. */
  LinePage fetchNextLines(long maxItemCount) throws IOException, InterruptedException {
    byte[] body = sendRequest(Math.min(maxItemCount, MAX_PAGE_SIZE)).getBody();
    ByteArrayOutputStream lines = new ByteArrayOutputStream(body.length);
    ObjectNode fields = Json.MAPPER.createObjectNode();
    int itemCount = 0;
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      // The node has written the items, and checking their names would double the time.
      parser.disable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        if (!name.equals(listName)) {
          fields.set(name, VALUE_READER.readTree(parser));
          continue;
        }
        for (; parser.nextToken() == JsonToken.START_OBJECT; itemCount++) {
          int start = (int) parser.currentTokenLocation().getByteOffset();
          int end = (int) parser.skipChildren().currentLocation().getByteOffset();
          lines.write(body, start, end - start);
          lines.write('\n');
        }
      }
    }
    request.set("cursor", fields.get("next_cursor"));
    return new LinePage(lines, itemCount, fields.path("completeness"));
  }

  private ApiResponse sendRequest(long limit) throws IOException, InterruptedException {
    request.put("limit", limit);
    return client.sendRequest(
        ApiRequest.of("POST", "/v1/raw/" + listName).withJsonBody(request).asIdempotent());
  }
}
