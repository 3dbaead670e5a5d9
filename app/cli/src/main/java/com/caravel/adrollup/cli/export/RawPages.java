package com.caravel.adrollup.cli.export;

import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;

/** Follows the cursors of a route under {@code /v1/raw}. */
public final class RawPages {
  public static final int PAGE_SIZE = 5_000;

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
    request.put("limit", Math.min(maxItemCount, PAGE_SIZE));
    JsonNode page =
        client
            .sendRequest(
                ApiRequest.of("POST", "/v1/raw/" + listName).withJsonBody(request).asIdempotent())
            .parseJson();
    request.set("cursor", page.get("next_cursor"));
    return page;
  }
}
