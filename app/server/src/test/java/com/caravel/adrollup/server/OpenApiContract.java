package com.caravel.adrollup.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.Locale;
import java.util.Optional;

/** Checks responses against the OpenAPI document that a node serves. */
final class OpenApiContract {

  private final JsonNode document;
  private final JsonSchemaFactory schemas;

  OpenApiContract(String json) throws IOException {
    document = Json.MAPPER.readTree(json);
    schemas = JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012);
  }

  /**
   * Asserts that a successful response's status and type are documented, and that JSON has its
   * schema.
   */
  void checkResponse(HttpResponse<String> response) throws IOException {
    String path = response.uri().getPath();
    String method = response.request().method().toLowerCase(Locale.ROOT);
    Optional<JsonNode> responses =
        document
            .path("paths")
            .propertyStream()
            .filter(
                entry ->
                    path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+"))
                        && entry.getValue().has(method))
            .map(entry -> entry.getValue().path(method).path("responses"))
            .findFirst();
    if (responses.isEmpty() || response.body().isEmpty()) {
      return;
    }
    String status = Integer.toString(response.statusCode());
    JsonNode declared =
        responses
            .get()
            .path(response.statusCode() < 400 || responses.get().has(status) ? status : "default");
    if (declared.has("$ref")) {
      declared = document.at(declared.get("$ref").asText().substring(1));
    }
    String mediaType =
        response.headers().firstValue("Content-Type").orElseThrow().replaceFirst(";.*", "");
    assertThat(declared.path("content").has(mediaType))
        .as("%s %s documents %s with %s", method, path, status, mediaType)
        .isTrue();
    if (mediaType.matches(".*[/+]json")) {
      ObjectNode schema = declared.path("content").path(mediaType).path("schema").deepCopy();
      schema.set("components", document.get("components"));
      assertThat(schemas.getSchema(schema).validate(Json.MAPPER.readTree(response.body())))
          .as("%s %s: %s", method, path, response.body())
          .isEmpty();
    }
  }
}
