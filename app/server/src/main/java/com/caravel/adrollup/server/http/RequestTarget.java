package com.caravel.adrollup.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.error.ServiceException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The path and the query string of a request, both still percent-encoded. */
record RequestTarget(String path, String query) {
  private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?]*/?");

  /** Matches what a proxy or a file system could interpret as another path. */
  private static final Pattern AMBIGUOUS_SEGMENT = Pattern.compile("^\\.\\.?$|[/\\\\\\p{Cntrl}]");

  static RequestTarget parseTarget(String text) {
    String relative = text.startsWith("/") ? text : SCHEME_AND_HOST.matcher(text).replaceFirst("/");
    int separatorIndex = relative.indexOf('?');
    return separatorIndex < 0
        ? new RequestTarget(relative, "")
        : new RequestTarget(
            relative.substring(0, separatorIndex), relative.substring(separatorIndex + 1));
  }

  String decodePath() throws ClientException {
    StringJoiner decoded = new StringJoiner("/");
    for (String segment : path.split("/", -1)) {
      String text = decodeText(segment.replace("+", "%2B"));
      if (text == null || AMBIGUOUS_SEGMENT.matcher(text).find()) {
        throw ClientException.malformedHead(400, "its path has the segment '" + segment + "'");
      }
      decoded.add(text);
    }
    return decoded.toString();
  }

  /** Returns the values of each query parameter, or throws {@code invalid_parameter}. */
  Map<String, List<String>> decodeQuery() {
    if (query.isEmpty()) {
      return Map.of();
    }
    Map<String, List<String>> valuesByName = new LinkedHashMap<>();
    for (String parameter : query.split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      String name = decodeText(parts[0]);
      String value = parts.length == 1 ? "" : decodeText(parts[1]);
      if (name == null || value == null) {
        throw ServiceException.invalidRequest(
            "invalid_parameter", "The query string '%s' is not URL-encoded UTF-8".formatted(query));
      }
      if (!parameter.isEmpty()) {
        valuesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
      }
    }
    return valuesByName;
  }

  /** Returns null for an invalid escape or invalid UTF-8. Each character of encoded is one byte. */
  private static @Nullable String decodeText(String encoded) {
    try {
      ByteBuffer bytes = ISO_8859_1.encode(URLDecoder.decode(encoded, ISO_8859_1));
      return UTF_8.newDecoder().decode(bytes).toString();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      return null;
    }
  }
}
