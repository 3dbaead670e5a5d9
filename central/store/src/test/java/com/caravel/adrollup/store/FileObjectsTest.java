package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.simulation.MemoryStorage;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.store.archive.FileObjects;
import com.caravel.adrollup.store.archive.PartScheduler;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FileObjectsTest {
  private static final int TAIL_BYTES = 100;

  private final MemoryStorage storage = new MemoryStorage();
  private final ArchiveRepository repository = new ArchiveRepository(storage, "cluster");
  private final byte[] contents = createContents();
  private final ArchiveId.WholeFile id = computeId(contents);
  private final FileObjects objects = repository.getObjects(id);
  private final String tailKey = objects.directory() + "/1";

  @Test
  void resumesAnUploadAndSharesItBetweenUses() throws IOException {
    assertThat(storeFile(ArchiveRepository.Use.BACKUP)).isEqualTo(contents.length);
    // This is what an interruption after the first part leaves.
    storage.getObjects().keySet().removeIf(key -> key.equals(tailKey) || key.contains("receipt"));
    assertThat(storeFile(ArchiveRepository.Use.BACKUP)).isEqualTo(TAIL_BYTES);
    assertThat(storeFile(ArchiveRepository.Use.ARCHIVE)).isZero();
    assertThat(storage.getDownloadedBytes()).isZero();
    objects.verifyFile(PartScheduler.SEQUENTIAL);

    repository.deleteFile(id);
    assertThat(storage.getObjects()).isEmpty();
  }

  @Test
  void uploadsMissingAndReplacedPartsAgainButNotFromACorruptCopy() throws IOException {
    storeFile(ArchiveRepository.Use.BACKUP);
    storage.deleteObject(tailKey);
    assertThat(objects.isUnchanged()).isFalse();
    assertThat(storeFile(ArchiveRepository.Use.BACKUP)).isEqualTo(TAIL_BYTES);

    storage.putObject(tailKey, new byte[TAIL_BYTES]);
    contents[0] ^= 1;
    long uploadedBytes = storage.getUploadedBytes();
    assertThatThrownBy(() -> storeFile(ArchiveRepository.Use.BACKUP))
        .hasMessageContaining("local copy");
    assertThat(storage.getUploadedBytes() - uploadedBytes).isLessThan(TAIL_BYTES);
    assertThat(objects.isUnchanged()).isFalse();

    contents[0] ^= 1;
    storeFile(ArchiveRepository.Use.BACKUP);
    assertThat(objects.isUnchanged()).isTrue();
    objects.verifyFile(PartScheduler.SEQUENTIAL);
  }

  static ArchiveId.WholeFile computeId(byte[] bytes) {
    return new ArchiveId.WholeFile(
        HexFormat.of().formatHex(Checksums.createSha256().digest(bytes)), bytes.length);
  }

  static FileObjects.LocalCopy createCopy(byte[] bytes) {
    return (offset, length) -> Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
  }

  private long storeFile(ArchiveRepository.Use use) throws IOException {
    return repository.storeFile(id, use, createCopy(contents), PartScheduler.SEQUENTIAL);
  }

  private static byte[] createContents() {
    byte[] bytes = new byte[FileObjects.PART_BYTES + TAIL_BYTES];
    new SplittableRandom(1).nextBytes(bytes);
    return bytes;
  }
}
