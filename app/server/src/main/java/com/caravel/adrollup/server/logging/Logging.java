package com.caravel.adrollup.server.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.LoggerFactory;

/**
 * Sends logs to standard error as JSON lines. Logback finds this class as a service, and parses no
 * XML.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    configureRoot(loggerContext, "", Level.WARN);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Names nodeName in each line, and logs the product's own events from level upward. */
  public static void configureNode(String nodeName, org.slf4j.event.Level level) {
    configureRoot(
        (LoggerContext) LoggerFactory.getILoggerFactory(),
        nodeName,
        Level.convertAnSLF4JLevel(level));
  }

  private static void configureRoot(
      LoggerContext loggerContext, String nodeName, Level productLevel) {
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(new JsonEncoder(nodeName));
    appender.start();
    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
    root.setLevel(Level.WARN);
    loggerContext.getLogger("com.caravel.adrollup").setLevel(productLevel);
    loggerContext.getLogger("adrollup").setLevel(productLevel);
  }
}
