package com.caravel.adrollup.backup.storage;

import com.caravel.adrollup.transport.ObjectStorage;
import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import java.io.EOFException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stores objects in an S3-compatible bucket, with path-style requests. */
final class S3Storage implements ObjectStorage {
  private static final int RANGE_TIMEOUT_SECONDS = 4;
  private static final int RANGE_ATTEMPT_COUNT = 2;
  private static final int NOT_FOUND = 404;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final Pattern REGIONAL_ENDPOINT =
      Pattern.compile("s3(?:-fips)?(?:\\.dualstack)?\\.([a-z0-9-]+)\\.amazonaws\\.com(?:\\.cn)?");

  private final Client client;
  private final String bucketUrl;
  private final String keyPrefix;

  S3Storage(URI url, Map<String, String> variables) throws IOException {
    String accessKey = variables.get("AWS_ACCESS_KEY_ID");
    String secretKey = variables.get("AWS_SECRET_ACCESS_KEY");
    String sessionToken = variables.get("AWS_SESSION_TOKEN");
    if (accessKey == null || secretKey == null) {
      throw new IOException(
          "url=%s needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY".formatted(url));
    }
    client =
        Client.s3()
            .region(selectRegion(url, variables))
            .credentials(
                sessionToken == null
                    ? Credentials.of(accessKey, secretKey)
                    : Credentials.of(accessKey, secretKey, sessionToken))
            .build();
    String path = url.getPath().endsWith("/") ? url.getPath() : url.getPath() + "/";
    int bucketEnd = path.indexOf('/', 1);
    bucketUrl = url.resolve(path.substring(0, bucketEnd)).toString();
    keyPrefix = path.substring(bucketEnd + 1);
  }

  /** Amazon's regional endpoints refuse a signature for any region but their own. */
  static String selectRegion(URI url, Map<String, String> variables) {
    Matcher matcher = REGIONAL_ENDPOINT.matcher(url.getHost());
    return matcher.matches() ? matcher.group(1) : variables.getOrDefault("AWS_REGION", "us-east-1");
  }

  @Override
  public void putObject(String key, byte[] contents) throws IOException {
    sendRequest(
        key,
        createRequest(key)
                .method(HttpMethod.PUT)
                .header("Content-Type", "application/octet-stream")
                .requestBody(contents)
            ::responseAsBytes);
  }

  @Override
  public byte[] getObject(String key) throws IOException {
    return readObject(key, createRequest(key));
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    byte[] contents =
        readObject(
            key,
            createRequest(key)
                .header("Range", "bytes=" + offset + "-" + (offset + length - 1))
                .connectTimeout(RANGE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .readTimeout(RANGE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .retryMaxAttempts(RANGE_ATTEMPT_COUNT));
    if (contents.length != length) {
      throw new EOFException(
          "key=%s has %d bytes at offset=%d, expected %d"
              .formatted(key, contents.length, offset, length));
    }
    return contents;
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    String prefix = keyPrefix + directory + "/";
    List<String> names = new ArrayList<>();
    XmlElement page = null;
    do {
      Request request = client.url(bucketUrl).query("list-type", "2").query("prefix", prefix);
      if (page != null) {
        request = request.query("continuation-token", page.content("NextContinuationToken"));
      }
      page = sendRequest(directory, request::responseAsXml);
      page.childrenWithName("Contents")
          .forEach(entry -> names.add(entry.content("Key").substring(prefix.length())));
    } while (page.content("IsTruncated").equals("true"));
    return names.stream().filter(name -> !name.isEmpty()).sorted().toList();
  }

  @Override
  public void deleteObject(String key) throws IOException {
    sendRequest(key, createRequest(key).method(HttpMethod.DELETE)::responseAsBytes);
  }

  private byte[] readObject(String key, Request request) throws IOException {
    Response response = sendRequest(key, request::response);
    if (response.isOk()) {
      return response.content();
    }
    String message =
        "The request for %s/%s%s failed with status=%d"
            .formatted(bucketUrl, keyPrefix, key, response.statusCode());
    throw switch (response.statusCode()) {
      case NOT_FOUND -> new NoSuchFileException(message);
      case RANGE_NOT_SATISFIABLE -> new EOFException(message);
      default -> new IOException(message + ": " + response.contentUtf8());
    };
  }

  private Request createRequest(String key) {
    return client.url(bucketUrl + "/" + keyPrefix + key);
  }

  /** The client retries transient failures, and reports the others as unchecked exceptions. */
  private <T> T sendRequest(String key, Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (RuntimeException e) {
      throw new IOException(
          "The request for %s/%s%s failed: %s".formatted(bucketUrl, keyPrefix, key, e.getMessage()),
          e);
    }
  }
}
