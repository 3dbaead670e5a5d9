package com.caravel.adrollup.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.batch.NamedBatch;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes events as single-line JSON into a reused buffer, omitting defaults. Not thread-safe. */
final class AdEventEncoder {
  private static final JsonFactory JSON_FACTORY = new JsonFactory();
  private static final SerializedString EVENT_ID = new SerializedString("event_id");
  private static final SerializedString EVENT_TIME = new SerializedString("event_time");
  private static final SerializedString TYPE = new SerializedString("type");
  private static final SerializedString ADVERTISER = new SerializedString("advertiser");
  private static final SerializedString CAMPAIGN = new SerializedString("campaign");
  private static final SerializedString AD_GROUP = new SerializedString("ad_group");
  private static final SerializedString CREATIVE = new SerializedString("creative");
  private static final SerializedString PUBLISHER = new SerializedString("publisher");
  private static final SerializedString PLACEMENT = new SerializedString("placement");
  private static final SerializedString COUNTRY = new SerializedString("country");
  private static final SerializedString REGION = new SerializedString("region");
  private static final SerializedString DEVICE = new SerializedString("device");
  private static final SerializedString OS = new SerializedString("os");
  private static final SerializedString BROWSER = new SerializedString("browser");
  private static final SerializedString AD_FORMAT = new SerializedString("ad_format");
  private static final SerializedString COST_MICROS = new SerializedString("cost_micros");
  private static final SerializedString REVENUE_MICROS = new SerializedString("revenue_micros");
  private static final SerializedString REVISION = new SerializedString("revision");
  private static final SerializedString REASON = new SerializedString("reason");

  private final ExposedBuffer buffer = new ExposedBuffer();
  private final JsonGenerator generator;

  AdEventEncoder() throws IOException {
    generator = JSON_FACTORY.createGenerator(buffer).setRootValueSeparator(null);
  }

  static String formatEvent(AdEvent event) {
    try {
      AdEventEncoder encoder = new AdEventEncoder();
      int length = encoder.encodeEvent(event);
      encoder.generator.close();
      return new String(encoder.getBytes(), 0, length, UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes event at the start of {@link #getBytes}, and returns its length. */
  int encodeEvent(AdEvent event) {
    buffer.length = 0;
    try {
      generator.writeStartObject();
      writeFields(event);
      generator.writeEndObject();
      generator.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return buffer.length;
  }

  byte[] getBytes() {
    return buffer.bytes;
  }

  /**
   * Returns json without line feeds, or null if it does not start like an object. They become tabs,
   * which are equally valid between tokens and equally invalid in strings.
   */
  static byte @Nullable [] toSingleLine(byte[] json) {
    // Latin-1 maps bytes to characters one to one, and String searches with SIMD instructions.
    String text = new String(json, ISO_8859_1);
    if (!text.stripLeading().startsWith("{")) {
      return null;
    }
    return text.indexOf('\n') < 0 ? json : text.replace('\n', '\t').getBytes(ISO_8859_1);
  }

  private void writeFields(AdEvent event) throws IOException {
    generator.writeFieldName(EVENT_ID);
    generator.writeString(event.eventId);
    generator.writeFieldName(EVENT_TIME);
    generator.writeNumber(event.eventTimeMs);
    writeOptional(TYPE, event.typeName);
    generator.writeFieldName(ADVERTISER);
    generator.writeNumber(event.advertiser);
    writeOptional(CAMPAIGN, event.campaign);
    writeOptional(AD_GROUP, event.adGroup);
    writeOptional(CREATIVE, event.creative);
    writeOptional(PUBLISHER, event.publisher);
    writeOptional(PLACEMENT, event.placement);
    writeOptional(COUNTRY, event.country);
    writeOptional(REGION, event.region);
    writeOptional(DEVICE, event.device);
    writeOptional(OS, event.os);
    writeOptional(BROWSER, event.browser);
    writeOptional(AD_FORMAT, event.adFormat);
    writeOptional(COST_MICROS, event.costMicros);
    writeOptional(REVENUE_MICROS, event.revenueMicros);
    writeOptional(REVISION, event.revision);
    writeOptional(REASON, event.reason);
    if (event.declaredValues != null) {
      for (Map.Entry<String, AdEvent.DeclaredValue> field : event.declaredValues.entrySet()) {
        if (field.getValue().kind() != NamedBatch.Kind.STRING) {
          generator.writeNumberField(field.getKey(), field.getValue().number());
        } else {
          generator.writeStringField(field.getKey(), field.getValue().text());
        }
      }
    }
    if (event.isVoid) {
      generator.writeBooleanField("void", true);
    }
  }

  private void writeOptional(SerializedString name, long value) throws IOException {
    if (value != 0) {
      generator.writeFieldName(name);
      generator.writeNumber(value);
    }
  }

  private void writeOptional(SerializedString name, @Nullable String value) throws IOException {
    if (value != null && !value.isEmpty()) {
      generator.writeFieldName(name);
      generator.writeString(value);
    }
  }

  /** Like ByteArrayOutputStream, without its locking and its copy of the result. */
  private static final class ExposedBuffer extends OutputStream {
    byte[] bytes = new byte[1024];
    int length;

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int count) {
      if (length + count > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * (length + count));
      }
      System.arraycopy(source, offset, bytes, length, count);
      length += count;
    }
  }
}
