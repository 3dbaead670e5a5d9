package com.caravel.adrollup.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/** Saves a response's body in a file, which appears only when it is whole. */
public final class FileDownload {
  private FileDownload() {}

  /** Sends request once, and returns the response's headers. */
  public static HttpHeaders saveBody(
      ApiClient client, ApiRequest request, Path file, boolean overwrite)
      throws IOException, InterruptedException {
    Path temporaryFile = file.resolveSibling("." + UUID.randomUUID() + ".part");
    HttpResponse<InputStream> response = client.openStream(request);
    try (InputStream body = response.body()) {
      Files.copy(body, temporaryFile);
      if (overwrite) {
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.move(temporaryFile, file);
      }
      return response.headers();
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
