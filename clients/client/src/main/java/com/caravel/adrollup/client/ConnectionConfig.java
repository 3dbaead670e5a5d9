package com.caravel.adrollup.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How to reach interchangeable nodes: those of one site, or central nodes.
 *
 * @param urls the nodes' base URLs
 * @param tokenSupplier called for each request, so that tokens can rotate; must not block
 * @param trustFile PEM certificates to trust for HTTPS, or null for the JDK's defaults
 */
public record ConnectionConfig(
    List<URI> urls, Supplier<String> tokenSupplier, @Nullable Path trustFile) {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  public ConnectionConfig {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("urls is empty; expected the URL of at least one node");
    }
    urls = checkUrls(urls);
  }

  public static ConnectionConfig of(List<URI> urls, String token) {
    return new ConnectionConfig(urls, () -> token, null);
  }

  public ConnectionConfig withTrustFile(@Nullable Path file) {
    return new ConnectionConfig(urls, tokenSupplier, file);
  }

  public ConnectionConfig withUrls(List<URI> otherUrls) {
    return new ConnectionConfig(otherUrls, tokenSupplier, trustFile);
  }

  static List<URI> checkUrls(List<URI> urls) {
    for (URI url : urls) {
      if (url.getHost() == null
          || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
        throw new IllegalArgumentException(
            "The URL '" + url + "' does not have the form http://host:port or https://host:port");
      }
    }
    return List.copyOf(urls);
  }

  HttpClient createHttpClient() throws IOException {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (trustFile != null) {
      builder.sslContext(CertificateFiles.createClientContext(trustFile));
    }
    return builder.build();
  }

  HttpRequest.Builder createRequestBuilder(URI url, String pathAndQuery, Duration timeout) {
    String token = tokenSupplier.get().strip();
    if (!token.chars().allMatch(character -> character > ' ' && character <= '~')) {
      // The JDK's own check would copy the token into its exception message.
      throw new IllegalArgumentException(
          "The token has whitespace, control or non-ASCII characters");
    }
    String base = url.toString();
    return HttpRequest.newBuilder(
            URI.create(
                (base.endsWith("/") ? base.substring(0, base.length() - 1) : base) + pathAndQuery))
        .timeout(timeout)
        .header("Authorization", "Bearer " + token);
  }
}
