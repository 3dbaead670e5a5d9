package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.SpillArena;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.segment.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;

/**
 * What building a cube needs besides its segments.
 *
 * @param threadCount the caller's thread plus the background threads that a build may use
 * @param cancellationCheck runs between tasks, and throws to end the build
 */
public record CubeFactory(
    StoreDirectory directory,
    CubeLimits limits,
    AdvertiserZones zones,
    RememberedPlans plans,
    int threadCount,
    Runnable cancellationCheck) {
  /** A cube of raw rows that span this long gets the tables of a whole day. */
  public static final long MIN_DAY_SPAN_MS = Duration.ofHours(12).toMillis();

  public ParallelTasks createTasks() {
    return new ParallelTasks(directory.environment().loop(), threadCount, cancellationCheck);
  }

  /**
   * Returns a factory for the cube of a sealed day, which depends on its rows alone. It also runs
   * furtherCheck between tasks.
   */
  public CubeFactory forSealedDay(Runnable furtherCheck) {
    return new CubeFactory(
        directory.withContentHashes(),
        limits,
        zones,
        new RememberedPlans(),
        threadCount,
        () -> {
          cancellationCheck.run();
          furtherCheck.run();
        });
  }

  /**
   * Writes, syncs and opens the cube of segments, which share a UTC day and a dictionary. Blocks.
   */
  public CubeFile buildCube(List<Segment> segments) throws IOException {
    return buildCube(segments, List.of());
  }

  /**
   * Works like the other overload, and sums the cubes of inputs where they suffice.
   *
   * @param inputs none, or rows whose every section has the same events as that of segments
   */
  public CubeFile buildCube(List<Segment> segments, List<CubeInput> inputs) throws IOException {
    return writeCube(segments, inputs, /* isProvisional= */ false);
  }

  /** Works like {@link #buildCube(List)} for a cube that {@link CubeFile#isProvisional}. */
  public CubeFile buildProvisionalCube(List<Segment> segments) throws IOException {
    return writeCube(segments, List.of(), /* isProvisional= */ true);
  }

  private CubeFile writeCube(List<Segment> segments, List<CubeInput> inputs, boolean isProvisional)
      throws IOException {
    try (DataFileWriter file = new DataFileWriter(directory, CubeFile.EXTENSION);
        SpillArena arena = new SpillArena(directory, limits.levelMemoryBytes());
        CubeBuilder builder = new CubeBuilder(this, arena, file, segments, inputs, isProvisional)) {
      return CubeFile.open(
          directory,
          file.finishFile(builder.writeBody(zones), DataFile.MAX_FORMAT_VERSION),
          segments.getFirst().getDictionary());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
