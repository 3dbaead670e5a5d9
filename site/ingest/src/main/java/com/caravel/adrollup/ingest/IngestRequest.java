package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.Settings;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Everything but the body of a request with events.
 *
 * @param maxBodyBytes the size limit of the body after decompression
 */
public record IngestRequest(
    InputFormat format,
    Charset charset,
    ContentEncoding encoding,
    ReadOptions options,
    EventRules rules,
    long maxBodyBytes) {
  private static final Pattern CHARSET_PARAMETER =
      Pattern.compile("(?i);\\s*charset=\"?([^\";\\s]*)");

  /** Interprets HTTP headers, or throws a ServiceException that names the unsupported one. */
  public static IngestRequest fromHeaders(
      @Nullable String contentType,
      @Nullable String contentEncoding,
      ReadOptions options,
      EventRules rules,
      Settings settings) {
    return new IngestRequest(
        InputFormat.fromContentType(contentType),
        parseCharset(requireNonNull(contentType)),
        ContentEncoding.fromHeader(contentEncoding),
        options,
        rules,
        settings.get(IngestSettings.MAX_REQUEST_SIZE));
  }

  /**
   * Returns this request, with the times of its events checked against nowMs and openPeriodStartMs.
   */
  public IngestRequest withCurrentTime(long nowMs, long openPeriodStartMs) {
    return new IngestRequest(
        format,
        charset,
        encoding,
        options,
        rules.withCurrentTime(nowMs, openPeriodStartMs),
        maxBodyBytes);
  }

  private static Charset parseCharset(String contentType) {
    if (contentType.indexOf(';') < 0) {
      return UTF_8;
    }
    Matcher matcher = CHARSET_PARAMETER.matcher(contentType);
    try {
      return matcher.find() ? Charset.forName(matcher.group(1)) : UTF_8;
    } catch (IllegalArgumentException e) {
      throw new ServiceException(
          ErrorCategory.UNSUPPORTED_MEDIA_TYPE,
          "unsupported_media_type",
          "Content-Type has the unknown charset " + ErrorText.quote(matcher.group(1)));
    }
  }
}
