package com.caravel.adrollup.server.logging;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.TimeBasedRollingPolicy;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.http.CompletedRequest;
import com.caravel.adrollup.server.http.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A file of JSON lines that records who ran each operation and correction. It is renamed with its
 * date after each day, and never deleted. Thread-safe.
 */
public final class AuditLog implements AutoCloseable {
  private final LoggerContext context = new LoggerContext();
  private final Logger logger = context.getLogger("audit");

  public AuditLog(Path file, String nodeName) throws IOException {
    // Logback reports an unwritable file only in its status list.
    Files.createDirectories(file.toAbsolutePath().getParent());
    Files.write(file, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    context.setMDCAdapter(new LogbackMDCAdapter());
    RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
    appender.setContext(context);
    appender.setFile(file.toString());
    appender.setEncoder(new JsonEncoder(nodeName));
    TimeBasedRollingPolicy<ILoggingEvent> policy = new TimeBasedRollingPolicy<>();
    policy.setContext(context);
    policy.setParent(appender);
    policy.setFileNamePattern(file.toString().replace("%", "_") + ".%d{yyyy-MM-dd,UTC}");
    policy.start();
    appender.setRollingPolicy(policy);
    appender.start();
    if (!appender.isStarted()) {
      throw new IOException(
          "cannot append to the file: " + context.getStatusManager().getCopyOfStatusList());
    }
    logger.addAppender(appender);
  }

  void recordRequest(CompletedRequest request, Route route, Principal principal) {
    logger
        .atInfo()
        .addKeyValue("request_id", request.requestId())
        .addKeyValue("subject", principal.subject())
        .addKeyValue("token_id", principal.tokenId())
        .addKeyValue("client_address", request.clientAddress())
        .addKeyValue("status", request.status())
        .addKeyValue("code", request.errorCode())
        .addKeyValue("details", request.auditDetails())
        .log("{} {}", route.method(), request.path());
  }

  @Override
  public void close() {
    logger.detachAndStopAllAppenders();
  }
}
