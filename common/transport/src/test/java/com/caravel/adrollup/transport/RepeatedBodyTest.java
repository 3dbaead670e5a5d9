package com.caravel.adrollup.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RepeatedBodyTest {
  private static final Endpoint<Epoch, Empty> ENDPOINT =
      new Endpoint<>("test", Epoch.class, Empty.class, Access.ANY_NODE);

  record Epoch(long epoch) implements RepeatedBody {}

  /** There are more values than a cache holds, and all arrive in one reused array. */
  @Test
  void bodiesKeepTheirJsonForm() throws IOException {
    byte[] message = new byte[64];
    for (int index = 0; index < 3_000; index++) {
      Epoch body = new Epoch(index / 2 % 700);
      ByteBuffer encoded = ENDPOINT.encodeBody(Epoch.class, body);
      assertThat(UTF_8.decode(encoded.duplicate()).toString())
          .isEqualTo("{\"epoch\":%d}".formatted(body.epoch()));
      ByteBuffer received = ByteBuffer.wrap(message, 3, encoded.remaining());
      received.duplicate().put(encoded);

      assertThat(ENDPOINT.decodeBody(Epoch.class, received)).isEqualTo(body);
      Arrays.fill(message, (byte) 0);
    }
  }

  @Test
  void malformedBodyIsRefusedEachTime() {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> ENDPOINT.decodeBody(Epoch.class, UTF_8.encode("{\"epoch\":")))
          .isInstanceOf(IOException.class);
    }
  }
}
