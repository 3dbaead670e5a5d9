package com.caravel.adrollup.client;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.model.event.Event;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;

/** Events as one columnar batch. */
final class ColumnarPayload implements BatchPayload {
  private final EventBatchBuilder builder;
  private byte[] bytes = {};

  /** Creates a payload of the rows that builder has at {@link #seal}, which clears it. */
  ColumnarPayload(EventBatchBuilder builder) {
    this.builder = builder;
  }

  @Override
  public String getContentType() {
    return BatchCodec.MEDIA_TYPE;
  }

  @Override
  @SuppressWarnings("ByteBufferBackingArray") // The encoded batch spans its whole array.
  public void seal() {
    bytes = BatchCodec.encode(builder, BatchCompression.NONE).array();
    builder.clear();
  }

  @Override
  public HttpRequest.BodyPublisher createBody(Compression compression) throws IOException {
    return compression.createBody(bytes, bytes.length);
  }

  @Override
  public NdjsonPayload toNdjson() {
    NdjsonPayload lines = new NdjsonPayload(bytes.length);
    for (Event event : BatchCodec.decode(ByteBuffer.wrap(bytes)).toEvents()) {
      byte[] json = Json.toBytes(event);
      lines.appendLine(json, json.length);
    }
    return lines;
  }
}
