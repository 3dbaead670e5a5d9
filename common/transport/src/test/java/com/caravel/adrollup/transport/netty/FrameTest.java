package com.caravel.adrollup.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.error.UnsupportedFormatException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameTest {
  @Test
  void refusesOnlyLongQueuesWhileAllTogetherExceedTheirBudget() throws IOException {
    QueueBudget budget = new QueueBudget(4 << 20);
    List<ByteBuffer> content = List.of(ByteBuffer.allocate(2 << 20));
    FrameQueue stalled = new FrameQueue(Long.MAX_VALUE, budget);
    FrameQueue other = new FrameQueue(Long.MAX_VALUE, budget);
    stalled.addMessage(Frame.Type.RESPONSE, 1, content);
    stalled.addMessage(Frame.Type.RESPONSE, 2, content);

    other.addMessage(Frame.Type.RESPONSE, 1, content);
    assertThatThrownBy(() -> other.addMessage(Frame.Type.RESPONSE, 2, content))
        .hasMessageContaining("queue is full");

    stalled.close();
    stalled.addMessage(Frame.Type.RESPONSE, 3, content);
    other.addMessage(Frame.Type.RESPONSE, 2, content);
    assertThat(other.size()).isEqualTo(2);
  }

  @Test
  void reassemblesFramesFromArbitraryFragments() throws IOException {
    Random random = new Random(1);
    FrameQueue queue = new FrameQueue(Long.MAX_VALUE, new QueueBudget(Long.MAX_VALUE));
    List<Frame> expectedFrames = new ArrayList<>();
    for (int requestId = 0; requestId < 100; requestId++) {
      byte[] content = new byte[random.nextInt(1 << random.nextInt(19))];
      random.nextBytes(content);
      FrameQueue.Entry entry =
          queue.addMessage(Frame.Type.REQUEST, requestId, List.of(ByteBuffer.wrap(content)));
      if (requestId % 5 == 0) {
        queue.removeIfUnsent(entry);
      } else {
        expectedFrames.add(new Frame(Frame.Type.REQUEST, requestId, ByteBuffer.wrap(content)));
      }
    }
    FrameDecoder decoder = new FrameDecoder();
    List<Frame> frames = new ArrayList<>();
    while (queue.size() > 0) {
      for (ByteBuf chunk = queue.takeChunk(); chunk.isReadable(); ) {
        int length = Math.min(chunk.readableBytes(), 1 + random.nextInt(1 << random.nextInt(14)));
        Optional.ofNullable(decoder.decodeNext(chunk.readSlice(length))).ifPresent(frames::add);
      }
    }
    assertThat(frames).isEqualTo(expectedFrames);
  }

  @Test
  void finishesAFrameWhoseRequestExpiresMidway() throws IOException {
    FrameQueue queue = new FrameQueue(1, new QueueBudget(Long.MAX_VALUE));
    FrameQueue.Entry entry =
        queue.addMessage(Frame.Type.REQUEST, 1, List.of(ByteBuffer.allocate(1 << 20)));
    queue.takeChunk();
    queue.removeIfUnsent(entry);
    assertThat(queue.size()).isOne();
  }

  @Test
  void rejectsEachInvalidHeaderField() {
    Map.of(0, "magic=", 2, "formatVersion=127", 3, "type=127", 12, "length=")
        .forEach(
            (position, expectedMessage) -> {
              FrameQueue queue = new FrameQueue(1, new QueueBudget(Long.MAX_VALUE));
              queue.addFrame(Frame.Type.PING, 0, List.of());
              ByteBuf header = Unpooled.copiedBuffer(queue.takeChunk()).setByte(position, 127);
              assertThatThrownBy(() -> new FrameDecoder().decodeNext(header))
                  .isInstanceOf(
                      position == 2 ? UnsupportedFormatException.class : IOException.class)
                  .hasMessageContaining(expectedMessage);
            });
  }
}
