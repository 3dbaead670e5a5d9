package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.sql.catalog.Table;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.BinaryFormat;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.TextFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Encodes the server's messages, and sends them when its buffer is full. Not thread-safe. */
final class MessageWriter {
  private static final int INITIAL_BYTES = 4 << 10;
  private static final int FLUSH_BYTES = 32 << 10;
  private static final int MAX_ROW_BYTES = 4 << 20;

  /** Receives the first {@code length} of {@code bytes}. */
  @FunctionalInterface
  interface Sink {
    void writeBytes(byte[] bytes, int length) throws IOException;
  }

  private final Sink sink;
  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_BYTES);

  /** The end of the last complete message. An unfinished one is overwritten by the next. */
  private int completeLength;

  MessageWriter(Sink sink) {
    this.sink = sink;
  }

  /** Writes a message whose fields are Byte, Short, Integer, Long and String values. */
  void writeMessage(char type, Object... fields) throws IOException {
    startMessage(type);
    for (Object field : fields) {
      switch (field) {
        case Byte value -> reserveBytes(Byte.BYTES).put(value);
        case Short value -> reserveBytes(Short.BYTES).putShort(value);
        case Integer value -> reserveBytes(Integer.BYTES).putInt(value);
        case Long value -> reserveBytes(Long.BYTES).putLong(value);
        default -> {
          byte[] text = field.toString().replace('\0', ' ').getBytes(StandardCharsets.UTF_8);
          reserveBytes(text.length + 1).put(text).put((byte) 0);
        }
      }
    }
    finishMessage();
  }

  void writeError(SqlException error, boolean isFatal) throws IOException {
    String severity = isFatal ? "FATAL" : "ERROR";
    Stream<String> fields =
        Stream.of(
            "S" + severity,
            "V" + severity,
            "C" + error.getState().getCode(),
            "M" + error.getDetail(),
            "H" + error.getHint(),
            "");
    writeMessage('E', fields.filter(field -> !field.equals("H")).toArray());
  }

  /** Writes RowDescription, or NoData for null {@code columns}. */
  void writeDescription(@Nullable List<Table.Column> columns, IntPredicate isBinary)
      throws IOException {
    if (columns == null) {
      writeMessage('n');
      return;
    }
    List<Object> fields = new ArrayList<>(List.of((short) columns.size()));
    for (int index = 0; index < columns.size(); index++) {
      SqlType type = columns.get(index).type();
      fields.addAll(
          List.of(
              columns.get(index).name(),
              0,
              (short) 0,
              type.getOid(),
              (short) type.getLength(),
              -1,
              (short) (isBinary.test(index) ? 1 : 0)));
    }
    writeMessage('T', fields.toArray());
  }

  void writeRow(Object[] values, List<Table.Column> columns, IntPredicate isBinary, Zone zone)
      throws IOException {
    startMessage('D');
    reserveBytes(Short.BYTES).putShort((short) values.length);
    for (int index = 0; index < values.length; index++) {
      SqlType type = columns.get(index).type();
      if (values[index] == null) {
        reserveBytes(Integer.BYTES).putInt(-1);
        continue;
      }
      byte[] bytes =
          isBinary.test(index)
              ? BinaryFormat.encodeValue(values[index], type)
              : TextFormat.formatValue(values[index], type, zone).getBytes(StandardCharsets.UTF_8);
      if (buffer.position() - completeLength + bytes.length > MAX_ROW_BYTES) {
        throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
            "a row has more than %d bytes".formatted(MAX_ROW_BYTES));
      }
      reserveBytes(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
    }
    finishMessage();
  }

  void flush() throws IOException {
    if (completeLength > 0) {
      sink.writeBytes(buffer.array(), completeLength);
    }
    completeLength = 0;
    buffer = buffer.capacity() > 4 * FLUSH_BYTES ? ByteBuffer.allocate(INITIAL_BYTES) : buffer;
  }

  private void startMessage(char type) {
    buffer.position(completeLength);
    reserveBytes(1 + Integer.BYTES).put((byte) type).putInt(0);
  }

  private void finishMessage() throws IOException {
    buffer.putInt(completeLength + 1, buffer.position() - completeLength - 1);
    completeLength = buffer.position();
    if (completeLength >= FLUSH_BYTES) {
      flush();
    }
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer =
          ByteBuffer.allocate(Math.max(2 * buffer.capacity(), buffer.position() + byteCount))
              .put(buffer.flip());
    }
    return buffer;
  }
}
