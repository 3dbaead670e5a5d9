package com.caravel.adrollup.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.MappedFile;
import com.caravel.adrollup.transport.system.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpillArenaTest {
  @Test
  void needsTheDiskOnlyBeyondItsHeapLimit() throws IOException {
    SimulatedMachine machine =
        new Simulation(1, Simulation.createTopology(List.of("us-east"), 1, Settings.DEFAULTS))
            .getMachine("central-1");
    StoreDirectory directory = new StoreDirectory(machine.start(), CorruptionListener.NONE);
    machine.getDisk().setTotalBytes(0);

    try (SpillArena arena = new SpillArena(directory, /* maxHeapBytes= */ 60_000)) {
      IntArray first = arena.allocateArray(10_000);
      assertThatThrownBy(() -> arena.allocateArray(10_000)).isInstanceOf(IOException.class);
      arena.freeArray(first);
      assertThat(arena.allocateArray(10_000).getLength()).isEqualTo(10_000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 31})
  void sortsALargeRangeOfATemporaryFile(int shift, @TempDir Path directory) throws IOException {
    int[] values = new SplittableRandom(shift).ints(200_000).map(value -> value >> shift).toArray();
    try (MappedFile file =
        new LocalDisk(directory).mapTemporary("array", (long) Integer.BYTES * values.length)) {
      IntArray array = IntArray.wrap(file.segment());
      array.setRange(0, values);

      IntArraySorter.sortRange(array, 5, values.length - 5);

      Arrays.sort(values, 5, values.length - 5);
      assertThat(array.copyRange(0, values.length)).isEqualTo(values);
      assertThat(directory).isEmptyDirectory();
    }
  }
}
