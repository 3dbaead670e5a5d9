package com.caravel.adrollup.benchmarks.fullsize.machine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.benchmarks.fullsize.plan.Machine;
import com.caravel.adrollup.client.CertificateFiles;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends single blocking requests. Thread-safe.
 *
 * <p>Unlike the product's client, it neither retries nor hedges, so that every miss is counted, and
 * it writes a batch without copying it, which leaves more of a site machine to its node.
 */
final class NodeClient {
  static final int CONNECT_FAILED = -1;
  static final int TIMED_OUT = -2;
  static final int CONNECTION_BROKEN = -3;

  private static final int CONNECT_TIMEOUT_MS = 1_000;
  private static final Pattern ERROR_CODE = Pattern.compile("\"code\":\"([^\"]+)\"");

  static {
    System.setProperty("http.maxConnections", "256");
    System.setProperty("sun.net.http.retryPost", "false");
  }

  /** status is an HTTP status, or one of the negative constants with the exception as body. */
  record Response(int status, String body) {
    boolean isSuccessful() {
      return status == HttpURLConnection.HTTP_OK || status == HttpURLConnection.HTTP_CREATED;
    }

    JsonNode parseJson() {
      try {
        return Json.MAPPER.readTree(body);
      } catch (JsonProcessingException e) {
        throw new UncheckedIOException(e);
      }
    }

    String getErrorCode() {
      Matcher matcher = ERROR_CODE.matcher(body);
      return switch (status) {
        case CONNECT_FAILED -> "connect_failed";
        case TIMED_OUT -> "no_response";
        case CONNECTION_BROKEN -> "connection_broken";
        default -> matcher.find() ? matcher.group(1) : "status_" + status;
      };
    }
  }

  interface BodyWriter {
    void writeBody(OutputStream output) throws IOException;
  }

  private record Body(String type, int length, BodyWriter writer) {}

  private final SSLSocketFactory socketFactory;
  private final Map<Bundle.Token, String> tokens = new HashMap<>();

  NodeClient(Bundle bundle) throws IOException {
    socketFactory =
        CertificateFiles.createClientContext(bundle.getClusterDirectory().resolve("ca.crt"))
            .getSocketFactory();
    for (Bundle.Token token : Bundle.Token.values()) {
      tokens.put(token, Files.readString(bundle.getTokenFile(token)).strip());
    }
  }

  Response fetchMetrics(Machine node, Duration timeout) {
    return sendRequest(node, "/metrics", Bundle.Token.ADMIN, null, timeout);
  }

  Response postQuery(Machine node, JsonNode request, Duration timeout) {
    return postJson(node, "/v1/query", request, timeout);
  }

  Response postJson(Machine node, String path, JsonNode request, Duration timeout) {
    byte[] bytes = Json.toBytes(request);
    Body body = new Body("application/json", bytes.length, output -> output.write(bytes));
    return sendRequest(node, path, Bundle.Token.ADMIN, body, timeout);
  }

  Response postEvents(
      Machine node, Bundle.Token token, int length, BodyWriter writer, Duration timeout) {
    return sendRequest(
        node, "/v1/events", token, new Body("application/x-ndjson", length, writer), timeout);
  }

  private Response sendRequest(
      Machine node, String path, Bundle.Token token, @Nullable Body body, Duration timeout) {
    try {
      HttpsURLConnection connection =
          (HttpsURLConnection)
              URI.create("https://%s:%d%s".formatted(node.host(), node.httpPort(), path))
                  .toURL()
                  .openConnection(Proxy.NO_PROXY);
      connection.setSSLSocketFactory(socketFactory);
      connection.setConnectTimeout(CONNECT_TIMEOUT_MS);
      connection.setReadTimeout((int) timeout.toMillis());
      connection.setRequestProperty("Authorization", "Bearer " + tokens.get(token));
      connection.setRequestProperty("Accept", "*/*");
      if (body != null) {
        connection.setDoOutput(true);
        connection.setFixedLengthStreamingMode(body.length());
        connection.setRequestProperty("Content-Type", body.type());
        try (OutputStream output = connection.getOutputStream()) {
          body.writer().writeBody(output);
        }
      }
      int status = connection.getResponseCode();
      try (InputStream input =
          status < HttpURLConnection.HTTP_BAD_REQUEST
              ? connection.getInputStream()
              : connection.getErrorStream()) {
        return new Response(status, input == null ? "" : new String(input.readAllBytes(), UTF_8));
      }
    } catch (ConnectException e) {
      return new Response(CONNECT_FAILED, e.toString());
    } catch (SocketTimeoutException e) {
      // Only its message tells the connect timeout from the read timeout.
      return new Response(
          e.toString().contains("Connect") ? CONNECT_FAILED : TIMED_OUT, e.toString());
    } catch (IOException e) {
      return new Response(CONNECTION_BROKEN, e.toString());
    }
  }
}
