package com.caravel.adrollup.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The time at which the machine started, according to its present wall clock. Two values with the
 * same bootId differ by the steps of the wall clock between them, whichever process read them.
 */
public record BootTime(String bootId, long wallTimeMs) {
  private static final @Nullable String SYSTEM_BOOT_ID = readBootId();

  static @Nullable BootTime readSystemBootTime() {
    // On Linux, nanoTime is CLOCK_MONOTONIC, whose origin all processes share.
    return SYSTEM_BOOT_ID == null
        ? null
        : new BootTime(SYSTEM_BOOT_ID, System.currentTimeMillis() - System.nanoTime() / 1_000_000);
  }

  private static @Nullable String readBootId() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException _) {
      return null;
    }
  }
}
