package com.caravel.adrollup.server.dashboard;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.GZIPOutputStream;

/** Serves the dashboard's static files from central nodes. The files contain no data. */
public final class DashboardFeature implements Feature {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src data:; base-uri 'none'; frame-ancestors 'none'";

  private final Map<String, byte[]> compressedFiles = new ConcurrentHashMap<>();

  @Override
  public void install(NodeContext node) {
    if (node.getRole() == NodeRole.CENTRAL) {
      node.getRouter()
          .addPublicRoute("/", exchange -> sendFile(exchange, "index.html", "text/html"));
      node.getRouter()
          .addPublicRoute("/app.css", exchange -> sendFile(exchange, "app.css", "text/css"));
      node.getRouter()
          .addPublicRoute("/app.js", exchange -> sendFile(exchange, "app.js", "text/javascript"));
    }
  }

  private void sendFile(Exchange exchange, String fileName, String mediaType) throws IOException {
    boolean acceptsGzip = exchange.listAcceptedValues("Accept-Encoding").contains("gzip");
    exchange.setHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    exchange.setHeader("Referrer-Policy", "no-referrer");
    if (acceptsGzip) {
      exchange.setHeader("Content-Encoding", "gzip");
    }
    byte[] content =
        acceptsGzip
            ? compressedFiles.computeIfAbsent(fileName, DashboardFeature::compressFile)
            : readFile(fileName);
    exchange.sendBytes(200, mediaType + "; charset=utf-8", content);
  }

  private static byte[] compressFile(String fileName) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(readFile(fileName));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }

  private static byte[] readFile(String fileName) throws IOException {
    try (InputStream input = DashboardFeature.class.getResourceAsStream("/dashboard/" + fileName)) {
      if (input == null) {
        throw new ServiceException(
            ErrorCategory.NOT_FOUND, "not_found", "This build has no dashboard file " + fileName);
      }
      return input.readAllBytes();
    }
  }
}
