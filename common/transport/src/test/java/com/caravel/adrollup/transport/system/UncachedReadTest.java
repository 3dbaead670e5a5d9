package com.caravel.adrollup.transport.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.transport.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncachedReadTest {
  @Test
  void readsAnyRangeAndFailsBeyondTheEnd(@TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    byte[] contents = new byte[1_200_001];
    random.nextBytes(contents);
    LocalDisk disk = new LocalDisk(directory);
    disk.writeAtomically("file", contents);
    List<Integer> offsets = List.of(0, 1, 4_096, 8_192, 600_000, 1_196_032, contents.length);

    try (DiskFile file = disk.openUncached("file")) {
      for (int start : offsets) {
        for (int end : offsets.subList(offsets.indexOf(start), offsets.size())) {
          ByteBuffer actual = ByteBuffer.allocate(end - start);
          file.read(start, actual);
          assertThat(actual.flip()).isEqualTo(ByteBuffer.wrap(contents, start, end - start));
        }
        assertThatThrownBy(() -> file.read(start, ByteBuffer.allocate(2 << 20)))
            .isInstanceOf(EOFException.class);
      }
    }
    assertThatThrownBy(() -> disk.openUncached("missing")).isInstanceOf(NoSuchFileException.class);
  }
}
