package com.caravel.adrollup.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.ByteSlices;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.model.batch.NamedBatch;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.event.Tuples;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event whose strings have been converted to UTF-8, which needs no lock. */
final class ColumnarRow {
  /** The buffer space of a row without its text. It limits a batch of 1 MiB to 8,192 rows. */
  static final int FIXED_BYTES = 128;

  private static final byte[] EMPTY = {};

  /** The buffer space of a declared value without its text. */
  private static final int DECLARED_BYTES = 8;

  /** A declared type, or the value of a declared field, which is a default if it is 0 or empty. */
  @SuppressWarnings("ArrayRecordComponent")
  record Declared(NamedBatch.Field field, byte[] utf8, long number) {}

  /** Its type, if that is declared, and its declared values. */
  final List<Declared> declared;

  private final AdEvent event;
  private final byte[] id;

  /** The string dimensions, in the order of their groups' tuples. */
  private final byte[][] values;

  private int byteCount = FIXED_BYTES;
  private boolean isEncodable;

  ColumnarRow(AdEvent event) {
    this.event = event;
    isEncodable =
        !event.eventId.isEmpty() && event.revision >= 0 && event.revision <= Event.MAX_REVISION;
    id = encodeText(event.eventId, EventIds.MAX_TEXT_BYTES);
    values =
        new byte[][] {
          encodeValue(event.publisher),
          encodeValue(event.placement),
          encodeValue(event.country),
          encodeValue(event.region),
          encodeValue(event.device),
          encodeValue(event.os),
          encodeValue(event.browser),
          encodeValue(event.adFormat)
        };
    encodeText(event.reason, Event.MAX_REASON_BYTES);
    declared = event.type != null && event.declaredValues == null ? List.of() : encodeDeclared();
  }

  private List<Declared> encodeDeclared() {
    List<Declared> encoded = new ArrayList<>();
    if (event.type == null) {
      encoded.add(
          new Declared(new NamedBatch.Field(NamedBatch.Kind.TYPE, event.typeName), EMPTY, 0));
    }
    if (event.declaredValues != null) {
      event.declaredValues.forEach(
          (name, value) -> {
            isEncodable &= value.kind() != NamedBatch.Kind.INTEGER || value.number() >= 0;
            byteCount += DECLARED_BYTES;
            encoded.add(
                new Declared(
                    new NamedBatch.Field(value.kind(), name),
                    encodeValue(value.text()),
                    value.number()));
          });
    }
    return encoded;
  }

  /** Returns false for invalid values that the format cannot represent. */
  boolean isEncodable() {
    return isEncodable;
  }

  int getByteCount() {
    return byteCount;
  }

  /**
   * Adds this row, which must be encodable, to builder.
   *
   * @param numbers the batch's number of each of {@link #declared}
   */
  void appendTo(EventBatchBuilder builder, int[] numbers) {
    for (int index = 0; index < numbers.length; index++) {
      Declared value = declared.get(index);
      switch (value.field().kind()) {
        case STRING ->
            builder.setValue(
                DimensionGroup.ofIndex(numbers[index]), value.utf8(), 0, value.utf8().length);
        case INTEGER -> builder.setInteger(DimensionGroup.ofIndex(numbers[index]), value.number());
        case AMOUNT -> builder.setAmount(Measure.ofAmount(numbers[index]), value.number());
        case TYPE -> {}
      }
    }
    builder.setIdText(id, 0, id.length);
    int valueIndex = 0;
    for (DimensionGroup group : DimensionGroup.ALL) {
      byte[] tuple = builder.reserveTuple(group);
      int end = builder.getTupleStart(group);
      if (group.isNumeric()) {
        end = Tuples.writeLong(event.advertiser, tuple, end);
        end = Tuples.writeLong(event.campaign, tuple, end);
        end = Tuples.writeLong(event.adGroup, tuple, end);
        end = Tuples.writeLong(event.creative, tuple, end);
      } else {
        for (int index = 0; index < group.getDimensionCount(); index++) {
          byte[] value = values[valueIndex++];
          end = Tuples.writeString(value, 0, value.length, tuple, end);
        }
      }
      builder.finishTuple(group, end);
    }
    builder.setReason(event.reason);
    builder.finishRow(
        event.eventTimeMs,
        event.type == null ? numbers[0] : event.type.modelType.getCode(),
        event.costMicros,
        event.revenueMicros,
        event.revision,
        event.isVoid);
  }

  private byte[] encodeValue(@Nullable String value) {
    return value == null ? EMPTY : encodeText(value, Dimension.MAX_VALUE_BYTES);
  }

  private byte[] encodeText(String text, int maxByteCount) {
    if (text.isEmpty()) {
      return EMPTY;
    }
    byte[] utf8 = text.getBytes(UTF_8);
    // getBytes replaces a lone surrogate with a question mark.
    boolean isLossy =
        ByteSlices.findByte(utf8, 0, utf8.length, '?') < utf8.length
            && !new String(utf8, UTF_8).equals(text);
    isEncodable &= utf8.length <= maxByteCount && !isLossy;
    byteCount += utf8.length;
    return utf8;
  }
}
