package com.caravel.adrollup.benchmarks.ingest;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One load of {@link SmallRequestsCommand}.
 *
 * @param requestsPerSecond the open-loop rate, or 0 to send as fast as responses arrive
 */
record RequestLoad(
    String text,
    boolean usesHttp2,
    int eventsPerRequest,
    int connectionCount,
    int requestsPerSecond,
    Fault fault) {
  /** What is wrong during the load. A paused or stopped node receives no requests. */
  enum Fault {
    NONE,
    PAUSED,
    STOPPED,
    /** The link to the central site is cut, so the load is replayed afterwards. */
    CUT
  }

  static final String SYNTAX = "h1|h2:EVENTS:CONNECTIONS:RATE[:paused|stopped|cut]";

  private static final int HTTP2_STREAM_COUNT = 32;
  private static final Pattern PATTERN =
      Pattern.compile(
          "h([12]):([1-9]\\d{0,4}):([1-9]\\d{0,4}):(\\d{1,8})(?::(paused|stopped|cut))?");

  static RequestLoad parseLoad(String text) {
    Matcher matcher = PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("--load=%s does not match %s".formatted(text, SYNTAX));
    }
    return new RequestLoad(
        text,
        matcher.group(1).equals("2"),
        Integer.parseInt(matcher.group(2)),
        Integer.parseInt(matcher.group(3)),
        Integer.parseInt(matcher.group(4)),
        matcher.group(5) == null
            ? Fault.NONE
            : Fault.valueOf(matcher.group(5).toUpperCase(Locale.ROOT)));
  }

  /** Returns the limit of requests in flight on one connection. */
  int getStreamCount() {
    return usesHttp2 ? HTTP2_STREAM_COUNT : 1;
  }
}
