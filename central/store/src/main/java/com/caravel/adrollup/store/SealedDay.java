package com.caravel.adrollup.store;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The JSON-mappable description of a sealed day: immutable files that hold a set of one UTC day's
 * rows, and refer to no other file. Each has a content hash.
 */
public record SealedDay(
    long dayStartMs,
    RowDigest rows,
    FileEntry dictionary,
    List<FileEntry> segments,
    @Nullable FileEntry cube) {
  public List<FileEntry> listFiles() {
    return Stream.of(Stream.ofNullable(cube), Stream.of(dictionary), segments.stream())
        .flatMap(files -> files)
        .toList();
  }

  public SealedDay renameFiles(UnaryOperator<FileEntry> renaming) {
    return new SealedDay(
        dayStartMs,
        rows,
        renaming.apply(dictionary),
        segments.stream().map(renaming).toList(),
        cube == null ? null : renaming.apply(cube));
  }

  /** Returns a number that depends only on the contents of the files. */
  public long computeBuildId() {
    return listFiles().stream()
        .mapToLong(
            file ->
                HexFormat.fromHexDigitsToLong(
                    Objects.requireNonNull(file.contentHash()), 0, 2 * Long.BYTES))
        .sum();
  }
}
