package com.caravel.adrollup.fuzzing;

import com.caravel.adrollup.server.sql.ClientMessage;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.session.SqlSession;
import com.caravel.adrollup.sql.type.BinaryFormat;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.TextFormat;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** A message of the PostgreSQL protocol and its values are decoded, or refused with an SQLSTATE. */
final class SqlMessageTarget implements FuzzTarget {
  private final SqlSession session = SqlTarget.createSession();

  /** Each seed is a type byte and a body. */
  @Override
  public List<byte[]> createSeeds() {
    byte[] number = BinaryFormat.encodeValue(new BigDecimal("-12345.678"), SqlType.NUMERIC);
    byte[] array = BinaryFormat.encodeValue(Arrays.asList(1L, null), SqlType.INT8_ARRAY);
    ByteBuffer bind =
        ByteBuffer.allocate(200)
            .put(encodeText("Bportal\0name\0\0\1\0\1\0\2"))
            .putInt(number.length)
            .put(number)
            .putInt(array.length)
            .put(array)
            .putShort((short) 0);
    return List.of(
        encodeText("Pname\0SELECT $1\0\0\1\0\0\0\24"),
        encodeText("Eportal\0\0\0\0\7"),
        encodeText("DSname\0"),
        Arrays.copyOf(bind.array(), bind.position()));
  }

  @Override
  public boolean checkInput(byte[] input) {
    if (input.length == 0) {
      return false;
    }
    ByteBuffer body = ByteBuffer.wrap(input, 1, input.length - 1).slice();
    isAccepted(() -> ClientMessage.decodeStartupParameters(body.duplicate()));
    return isAccepted(
        () -> {
          ClientMessage message = ClientMessage.decodeMessage(input[0], body);
          if (message instanceof ClientMessage.Bind bind) {
            bind.parameters().forEach(parameter -> parameter.ifPresent(this::decodeAsEachType));
          }
          return message;
        });
  }

  private void decodeAsEachType(ByteBuffer value) {
    for (SqlType type : SqlType.values()) {
      isAccepted(() -> BinaryFormat.decodeValue(value.duplicate(), type, session));
      isAccepted(
          () -> TextFormat.parseValue(BinaryFormat.decodeText(value.duplicate()), type, session));
    }
  }

  private static boolean isAccepted(Supplier<Object> decoder) {
    try {
      return SqlException.translateFailures(decoder) != null;
    } catch (SqlException _) {
      return false;
    }
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
