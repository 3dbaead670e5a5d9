package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.BinaryFormat;
import com.caravel.adrollup.sql.type.SqlType;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A message of version 3.0 of PostgreSQL's protocol, from the client. On the wire it is a type
 * byte, an int32 length that includes itself, and a body. Integers are big-endian, and strings end
 * with a zero byte.
 */
public sealed interface ClientMessage {
  int MAX_BODY_BYTES = 2 << 20;

  record Query(String text) implements ClientMessage {}

  record Parse(String statementName, String text, List<SqlType> parameterTypes)
      implements ClientMessage {}

  /** A list of flags is empty for text, or has one for all values, or one for each. */
  record Bind(
      String portalName,
      String statementName,
      List<Boolean> binaryParameters,
      List<Optional<ByteBuffer>> parameters,
      List<Boolean> binaryColumns)
      implements ClientMessage {}

  record Describe(boolean isPortal, String name) implements ClientMessage {}

  /** A {@code maxRowCount} of 0 means all rows. */
  record Execute(String portalName, int maxRowCount) implements ClientMessage {}

  record Close(boolean isPortal, String name) implements ClientMessage {}

  record Sync() implements ClientMessage {}

  record Flush() implements ClientMessage {}

  record Password(String text) implements ClientMessage {}

  /** Decodes a whole {@code body}, or throws an SqlException. */
  static ClientMessage decodeMessage(byte type, ByteBuffer body) {
    try {
      ClientMessage message =
          switch (type) {
            case 'Q' -> new Query(readString(body));
            case 'P' ->
                new Parse(
                    readName(body), readString(body), readList(body, ClientMessage::readType));
            case 'B' ->
                new Bind(
                    readName(body),
                    readName(body),
                    readList(body, ClientMessage::readFormat),
                    readList(body, ClientMessage::readValue),
                    readList(body, ClientMessage::readFormat));
            case 'D' -> new Describe(readIsPortal(body), readName(body));
            case 'E' -> new Execute(readName(body), Math.max(0, body.getInt()));
            case 'C' -> new Close(readIsPortal(body), readName(body));
            case 'S' -> new Sync();
            case 'H' -> new Flush();
            case 'p' -> new Password(readString(body));
            default -> throw createError("invalid frontend message type " + type);
          };
      if (!body.hasRemaining()) {
        return message;
      }
    } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
      // A body that is too short gets the same error as one that is too long.
    }
    throw createError("invalid format of a message of type " + (char) type);
  }

  /** Decodes the names and values that follow the version in a startup message. */
  static Map<String, String> decodeStartupParameters(ByteBuffer body) {
    Map<String, String> parameters = new LinkedHashMap<>();
    try {
      for (String name = readString(body); !name.isEmpty(); name = readString(body)) {
        parameters.put(name, readString(body));
      }
    } catch (BufferUnderflowException _) {
      throw createError("invalid startup packet layout");
    }
    return parameters;
  }

  private static String readString(ByteBuffer body) {
    int start = body.position();
    while (body.get() != 0) {
      // The position ends after the terminator.
    }
    return BinaryFormat.decodeText(body.slice(start, body.position() - 1 - start));
  }

  private static String readName(ByteBuffer body) {
    String name = readString(body);
    if (name.length() > 1_000) {
      throw createError("the name of a statement or portal has " + name.length() + " characters");
    }
    return name;
  }

  private static <T> List<T> readList(ByteBuffer body, Function<ByteBuffer, T> elementReader) {
    return Stream.generate(() -> elementReader.apply(body))
        .limit(Short.toUnsignedInt(body.getShort()))
        .toList();
  }

  private static SqlType readType(ByteBuffer body) {
    int oid = body.getInt();
    // The type bpchar, 1042, is text for every purpose here.
    SqlType type = oid == 0 ? SqlType.UNKNOWN : oid == 1042 ? SqlType.TEXT : SqlType.findByOid(oid);
    if (type == null) {
      throw SqlException.unsupported("a parameter of the type with oid " + oid);
    }
    return type;
  }

  private static boolean readFormat(ByteBuffer body) {
    short code = body.getShort();
    if (code != 0 && code != 1) {
      throw createError("unsupported format code: " + code);
    }
    return code == 1;
  }

  private static Optional<ByteBuffer> readValue(ByteBuffer body) {
    int length = body.getInt();
    if (length == -1) {
      return Optional.empty();
    }
    ByteBuffer value = body.slice(body.position(), length);
    body.position(body.position() + length);
    return Optional.of(value);
  }

  private static boolean readIsPortal(ByteBuffer body) {
    byte kind = body.get();
    if (kind != 'P' && kind != 'S') {
      throw createError("invalid subtype " + kind + " of a DESCRIBE or CLOSE message");
    }
    return kind == 'P';
  }

  private static SqlException createError(String message) {
    return SqlState.PROTOCOL_VIOLATION.createError(message);
  }
}
