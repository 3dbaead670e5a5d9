package com.caravel.adrollup.transport.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.transport.MappedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
  @Test
  void distinguishesAnErrorFromAMissingFile(@TempDir Path root) throws IOException {
    LocalDisk disk = new LocalDisk(root);
    Files.createSymbolicLink(root.resolve("cycle"), root.resolve("cycle"));
    assertThat(disk.exists("missing/file")).isFalse();
    assertThatThrownBy(() -> disk.exists("cycle")).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void readsWithoutWriteAccess(@TempDir Path root) throws IOException {
    // Root ignores file modes, but Linux lets nobody open a running executable for writing.
    Path executable = Files.copy(Path.of("/bin/sleep"), root.resolve("sleep"));
    Process process = new ProcessBuilder(executable.toString(), "60").start();
    try {
      assertThat(new LocalDisk(root).readAll("sleep")).hasSize((int) Files.size(executable));
    } finally {
      process.destroy();
    }
  }

  @Test
  void blockedReadCountsAsADelay(@TempDir Path root) throws Exception {
    // A read of a FIFO blocks until a writer opens it.
    Path fifo = root.resolve("fifo");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    LocalDisk disk = new LocalDisk(root);
    Thread reader =
        Thread.ofPlatform().daemon().start(new FutureTask<>(() -> disk.readAll("fifo")));
    for (int attempt = 0; attempt < 1_000 && disk.getWriteDelayMs() < 100; attempt++) {
      Thread.sleep(10);
    }
    long delayMs = disk.getWriteDelayMs();
    try (var _ = FileChannel.open(fifo, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      reader.join();
    }

    assertThat(delayMs).isGreaterThanOrEqualTo(100);
    assertThat(disk.getWriteDelayMs()).isZero();
  }

  @Test
  void keepsAMappingIntactWhenItsFileIsReplaced(@TempDir Path root) throws IOException {
    LocalDisk disk = new LocalDisk(root);
    disk.writeAtomically("file", new byte[] {1, 2, 3});
    try (MappedFile mapping = disk.map("file")) {
      disk.create("file").close();
      assertThat(mapping.segment().toArray(ValueLayout.JAVA_BYTE)).containsExactly(1, 2, 3);
    }
  }
}
