package com.caravel.adrollup.client;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.model.batch.NamedBatch;
import com.caravel.adrollup.model.batch.NamedBatch.Field;
import com.caravel.adrollup.model.batch.NamedBatch.Kind;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.event.Tuples;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Events as one {@link NamedBatch}. */
final class ColumnarPayload implements BatchPayload {
  /** Every row pays for each declared column, also for those that it lacks. */
  private static final int MAX_DECLARED_COLUMN_BYTES = 512 << 10;

  private static final int CODE_BYTES = 2;

  /** Exceeds the number of a batch's fields. */
  private static final int FIELD_STRIDE = 128;

  private static final int[] NO_NUMBERS = {};

  /** A field's index in {@link #fields}, and its number in the batch. */
  private record Column(int index, int number) {}

  private final EventBatchBuilder builder;
  private final List<String> ignoredNames;
  private final List<Field> fields = new ArrayList<>();
  private final Map<Field, Column> columnsByField = new HashMap<>();

  /** By row and field, whether the event has set it. Even a default can be an error in NDJSON. */
  private final BitSet presentFields = new BitSet();

  private int declaredRowBytes;
  private byte[] bytes = {};

  /**
   * Creates a payload that collects its rows in builder, until {@link #seal} clears that. It takes
   * no field of ignoredNames, which only NDJSON can drop.
   */
  ColumnarPayload(EventBatchBuilder builder, List<String> ignoredNames) {
    this.builder = builder;
    this.ignoredNames = ignoredNames;
  }

  /** Adds an encodable row, unless its declared fields do not fit. */
  boolean tryAppendRow(ColumnarRow row) {
    int[] numbers = row.declared.isEmpty() ? NO_NUMBERS : new int[row.declared.size()];
    int firstBit = builder.getRowCount() * FIELD_STRIDE;
    boolean fits = hasRoom(0);
    for (int index = 0; fits && index < numbers.length; index++) {
      Column column = findColumn(row.declared.get(index).field());
      fits = column != null;
      if (column != null) {
        numbers[index] = column.number();
        presentFields.set(firstBit + column.index());
      }
    }
    if (fits) {
      row.appendTo(builder, numbers);
    } else {
      presentFields.clear(firstBit, firstBit + FIELD_STRIDE);
    }
    return fits;
  }

  @Override
  public String getContentType() {
    return BatchCodec.MEDIA_TYPE;
  }

  @Override
  @SuppressWarnings("ByteBufferBackingArray") // The encoded batch spans its whole array.
  public void seal() {
    bytes = NamedBatch.encode(builder, fields).array();
    builder.clear();
  }

  @Override
  public HttpRequest.BodyPublisher createBody(Compression compression) throws IOException {
    return compression.createBody(bytes, bytes.length);
  }

  @Override
  public NdjsonPayload toNdjson() throws IOException {
    NdjsonPayload lines = new NdjsonPayload(bytes.length);
    AdEventEncoder encoder = new AdEventEncoder();
    List<Event> events = NamedBatch.decode(bytes, Integer.MAX_VALUE).batch().toEvents();
    for (int row = 0; row < events.size(); row++) {
      int length = encoder.encodeEvent(restoreEvent(events.get(row), row));
      lines.appendLine(encoder.getBytes(), length);
    }
    return lines;
  }

  private boolean hasRoom(int addedRowBytes) {
    return (builder.getRowCount() + 1L) * (declaredRowBytes + addedRowBytes)
        <= MAX_DECLARED_COLUMN_BYTES;
  }

  /** Adds the column if it is new, or returns null if that is not possible. */
  private @Nullable Column findColumn(Field field) {
    Column column = columnsByField.get(field);
    if (column != null) {
      return column;
    }
    int number = field.kind().findNextNumber(fields);
    int rowBytes = field.kind() == Kind.AMOUNT ? Long.BYTES : CODE_BYTES;
    if (number < 0
        || !hasRoom(rowBytes)
        || !field.hasValidName()
        || ignoredNames.contains(field.name())) {
      return null;
    }
    column = new Column(fields.size(), number);
    fields.add(field);
    columnsByField.put(field, column);
    declaredRowBytes += rowBytes;
    return column;
  }

  private AdEvent restoreEvent(Event event, int row) {
    List<Field> present =
        presentFields.get(row * FIELD_STRIDE, (row + 1) * FIELD_STRIDE).stream()
            .mapToObj(fields::get)
            .toList();
    String typeName =
        event.type().isDeclared()
            ? present.stream()
                .filter(field -> field.kind() == Kind.TYPE)
                .findFirst()
                .orElseThrow()
                .name()
            : event.type().getApiName();
    AdEvent restored =
        new AdEvent(event.eventId(), event.eventTimeMs(), typeName, event.advertiser())
            .setCampaign(event.campaign())
            .setAdGroup(event.adGroup())
            .setCreative(event.creative())
            .setPublisher(event.publisher())
            .setPlacement(event.placement())
            .setCountry(event.country())
            .setRegion(event.region())
            .setDevice(event.device())
            .setOs(event.os())
            .setBrowser(event.browser())
            .setAdFormat(event.adFormat())
            .setCostMicros(event.costMicros())
            .setRevenueMicros(event.revenueMicros())
            .setRevision(event.revision())
            .setVoid(event.isVoid())
            .setReason(event.reason());
    for (Field field : present) {
      int number = Objects.requireNonNull(columnsByField.get(field)).number();
      if (field.kind() == Kind.AMOUNT) {
        restored.setAmount(field.name(), event.getMeasure(Measure.ofAmount(number)));
      } else if (field.kind().isDimension()) {
        byte[] tuple = event.declared().getTuple(DimensionGroup.ofIndex(number));
        if (field.kind() == Kind.STRING) {
          restored.setDimension(field.name(), new String(tuple, StandardCharsets.UTF_8));
        } else {
          restored.setDimension(field.name(), Tuples.readDeclaredLong(tuple, 0, tuple.length));
        }
      }
    }
    return restored;
  }
}
