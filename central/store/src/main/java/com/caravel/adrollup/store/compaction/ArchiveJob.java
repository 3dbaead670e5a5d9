package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.archive.ArchivedFile;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.file.ByteRange;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.file.Stub;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SummaryFile;
import com.caravel.adrollup.store.version.Partition;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/** Replaces file, a segment or the cube of input, by its {@link Stub}. */
public record ArchiveJob(Partition input, DataFile file) {
  /** Returns the file's name in the archive. Blocks if the file is not sealed. */
  public ArchiveId.WholeFile computeId() {
    FileEntry entry = file.getEntry();
    String contentHash = entry.contentHash();
    if (contentHash == null) {
      MessageDigest digest = Checksums.createSha256();
      for (long offset = 0; offset < entry.sizeBytes(); offset += ArchivedFile.PAGE_BYTES) {
        digest.update(
            file.readBytes(
                offset, (int) Math.min(ArchivedFile.PAGE_BYTES, entry.sizeBytes() - offset)));
      }
      contentHash = HexFormat.of().formatHex(digest.digest());
    }
    return new ArchiveId.WholeFile(contentHash, entry.sizeBytes());
  }

  /**
   * Returns the successor of input, with one reference to each file. Blocks; the input must stay
   * pinned meanwhile.
   */
  public Partition writeOutput(StoreDirectory directory, ArchiveId.WholeFile id)
      throws IOException {
    List<Segment> segments = new ArrayList<>(input.segments());
    int index = segments.stream().map(Segment::getFile).toList().indexOf(file);
    SummaryFile cube = input.rollups();
    List<ByteRange> localRanges =
        index >= 0
            ? segments.get(index).listStubRanges()
            : ((CubeFile) Objects.requireNonNull(cube)).listStubRanges();
    FileEntry stub = Stub.writeStub(directory, file, id, localRanges);
    directory.getDisk().syncDirectory(StoreDirectory.PATH);
    if (index >= 0) {
      segments.set(index, Segment.open(directory, stub, input.getDictionary()));
    } else {
      cube = CubeFile.open(directory, stub, input.getDictionary());
    }
    Partition.listFiles(List.of(input)).stream()
        .filter(kept -> kept != file)
        .forEach(DataFile::retain);
    return input.withFiles(segments, cube, input.purgedCount());
  }
}
