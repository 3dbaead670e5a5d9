package com.caravel.adrollup.server.logging;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.encoder.EncoderBase;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Arrays;

/** Encodes a log event, with its MDC and key-value pairs, as one line of JSON. */
final class JsonEncoder extends EncoderBase<ILoggingEvent> {
  private final String nodeName;

  JsonEncoder(String nodeName) {
    this.nodeName = nodeName;
  }

  @Override
  public byte[] encode(ILoggingEvent event) {
    ObjectNode line =
        Json.MAPPER
            .createObjectNode()
            .put("time", Instant.ofEpochMilli(event.getTimeStamp()).toString())
            .put("level", event.getLevel().toString())
            .put("node", nodeName)
            .put(
                "logger",
                event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1))
            .put("message", event.getFormattedMessage());
    event.getMDCPropertyMap().forEach(line::put);
    if (event.getKeyValuePairs() != null) {
      event.getKeyValuePairs().forEach(pair -> line.putPOJO(pair.key, pair.value));
    }
    if (event.getThrowableProxy() != null) {
      line.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
    byte[] json = Json.toBytes(line);
    byte[] terminated = Arrays.copyOf(json, json.length + 1);
    terminated[json.length] = '\n';
    return terminated;
  }

  @Override
  public byte[] headerBytes() {
    return new byte[0];
  }

  @Override
  public byte[] footerBytes() {
    return new byte[0];
  }
}
