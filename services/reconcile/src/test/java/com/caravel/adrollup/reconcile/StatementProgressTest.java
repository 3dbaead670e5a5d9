package com.caravel.adrollup.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.transport.SystemThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class StatementProgressTest {
  /** Counted from the field after the thread's name. */
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  @EnabledOnOs(OS.LINUX)
  void reconciliationHasThePriorityOfTheRequestThatWaitsForIt() throws Exception {
    FutureTask<String> niceValue = new FutureTask<>(StatementProgressTest::readNiceValue);
    Reconciler.createThreadFactory(SystemThreads.INSTANCE).newThread(niceValue).start();

    assertThat(niceValue.get()).isEqualTo(readNiceValue());
  }

  private static String readNiceValue() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    return status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX];
  }
}
