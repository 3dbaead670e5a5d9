package com.caravel.adrollup.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.MemoryStorage;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.archive.FileObjects;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.SystemThreads;
import com.caravel.adrollup.transport.system.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTransferTest {
  private static final int SEALED_BYTES = FileObjects.PART_BYTES + 1_000;
  private static final int UNSEALED_BYTES = 50_000;

  /** Bounds the size of manifests, markers and receipts. */
  private static final int METADATA_BYTES = 5_000;

  private final MemoryStorage objects = new MemoryStorage();
  private final ClusterStorage storage = OwnershipRun.createStorage(objects);
  private final BackupRepository repository = new BackupRepository(objects);
  private final Map<String, byte[]> contentsByName = new TreeMap<>();
  private final List<FileEntry> entries = new ArrayList<>();
  private final List<String> corruptionDescriptions = new ArrayList<>();

  BackupTransferTest() {
    for (int sizeBytes : new int[] {SEALED_BYTES, UNSEALED_BYTES}) {
      byte[] contents = new byte[sizeBytes];
      new SplittableRandom(sizeBytes).nextBytes(contents);
      String name = sizeBytes + ".segment";
      contentsByName.put(name, contents);
      entries.add(
          new FileEntry(
              name,
              sizeBytes,
              sizeBytes == SEALED_BYTES ? DocumentId.computeDigest(contents) : null));
    }
  }

  @Test
  void anotherAuthorUploadsNoSealedFile() throws IOException {
    BackupManifest first = writeBackup("central-1", null);
    writeBackup("central-2", first);
    assertThat(objects.getUploadedBytes() - SEALED_BYTES - 2 * UNSEALED_BYTES)
        .isBetween(0L, (long) METADATA_BYTES);
    assertThat(objects.getDownloadedBytes()).isZero();
    assertThat(verifyBackups()).isEmpty();
  }

  @Test
  void nextBackupRepairsCorruptObjects() throws IOException {
    BackupManifest first = writeBackup("central-1", null);
    objects.getObjects().values().stream()
        .filter(contents -> contents.length >= UNSEALED_BYTES)
        .forEach(contents -> contents[7] ^= 1);
    assertThat(verifyBackups()).hasSize(2);
    writeBackup("central-1", first);
    assertThat(verifyBackups()).isEmpty();
  }

  @Test
  void describesACorruptSealedFileByItsLocalName() {
    String name = SEALED_BYTES + ".segment";
    contentsByName.get(name)[7] ^= 1;

    assertThatThrownBy(() -> writeBackup("central-1", null)).isInstanceOf(IOException.class);
    assertThat(corruptionDescriptions).singleElement().asString().contains(name);
  }

  @Test
  void pollsDownloadOnlyChangedManifests() throws IOException {
    BackupManifest first = writeBackup("central-1", null);
    BackupManifest second = writeBackup("central-1", first);
    NewestManifestCache cache = new NewestManifestCache();
    BackupPruner pruner = new BackupPruner();
    Set<Long> downloadedBytes = new HashSet<>();
    for (int poll = 0; poll < 3; poll++) {
      assertThat(cache.findManifest(repository, repository.listManifests(0), HashRange.FULL))
          .isEqualTo(second);
      pruner.deleteExpiredBackups(repository, 0, first.id().getAuthor(), 2, Set.of());
      downloadedBytes.add(objects.getDownloadedBytes());
    }
    assertThat(downloadedBytes).hasSize(1);

    objects.getObjects().get("manifests/" + second.id())[20] ^= 1;
    assertThat(cache.findManifest(repository, repository.listManifests(0), HashRange.FULL))
        .isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreKeepsIntactPartsOfAnInterruptedOne(boolean damagesKeptPart, @TempDir Path root)
      throws IOException {
    BackupManifest manifest = writeBackup("central-1", null);
    Topology successor = Takeover.startLineage(storage, storage.topology().getCentralNodes(), 1);
    var restorer =
        new BackupRestorer(
            new ClusterStorage(successor, storage.factory()), repository, "central-1");
    Disk disk = new LocalDisk(root);
    String tailKey =
        repository
                .getSharedFiles(manifest.clusterId())
                .getObjects(manifest.listSharedIds().getFirst())
                .directory()
            + "/1";
    byte[] tail = objects.getObjects().remove(tailKey);
    assertThatThrownBy(() -> restorer.restoreBackup(null, disk, 1)).hasMessageContaining(tailKey);
    assertThat(disk.exists(Manifest.FILE.path())).isFalse();

    objects.putObject(tailKey, tail);
    Files.writeString(root.resolve("store/of-another-backup.segment"), "rows");
    if (damagesKeptPart) {
      Files.writeString(
          root.resolve("store/" + SEALED_BYTES + ".segment.tmp"),
          "damage",
          StandardOpenOption.WRITE);
    }
    long downloadedBytes = objects.getDownloadedBytes();
    restorer.restoreBackup(null, disk, 2);
    assertThat(objects.getDownloadedBytes() - downloadedBytes > FileObjects.PART_BYTES)
        .isEqualTo(damagesKeptPart);
    assertThat(disk.list("store")).hasSize(entries.size() + 1);
    contentsByName.forEach(
        (name, contents) ->
            assertThat(root.resolve("store", name)).binaryContent().isEqualTo(contents));
  }

  @Test
  void poolOverlapsThePartsOfOneFileAndKeepsTheirOrder() throws IOException {
    CompletableFuture<Boolean> secondStarted =
        new CompletableFuture<Boolean>().orTimeout(1, TimeUnit.MINUTES);
    List<Integer> lengths = new ArrayList<>();
    try (TransferPool pool = TransferPool.createForCommand()) {
      pool.transferFiles(
          List.of("file"),
          _ -> 0,
          _ ->
              pool.processParts(
                  IntStream.range(0, 100).toArray(),
                  index -> {
                    var _ = index == 1 ? secondStarted.complete(true) : secondStarted.join();
                    return new byte[index];
                  },
                  part -> lengths.add(part.length)));
    }
    assertThat(lengths).isEqualTo(IntStream.range(0, 100).boxed().toList());
  }

  private List<String> verifyBackups() throws IOException {
    return new BackupVerifier(repository, null).verifyBackups(repository.listBackups());
  }

  private BackupManifest writeBackup(String nodeName, @Nullable BackupManifest previous)
      throws IOException {
    var id = new BackupId(0, 0, previous == null ? 1 : previous.id().sequence() + 1, nodeName);
    String clusterId = storage.topology().clusterId();
    try (TransferPool pool = TransferPool.createForNode(SystemThreads.INSTANCE, () -> {})) {
      List<BackupManifest.StoredFile> files =
          new BackupWriter(repository, clusterId, id.getAuthor(), previous, pool)
              .addStore(
                  new MemorySnapshot(),
                  new SimulatedDisk(0),
                  (_, description) -> corruptionDescriptions.add(description));
      var manifest =
          new BackupManifest(
              id, clusterId, HashRange.FULL, 0, Coverage.EMPTY, files, "", List.of());
      repository.writeManifest(manifest);
      return manifest;
    }
  }

  private final class MemorySnapshot implements FileSnapshot {
    @Override
    public SnapshotDescriptor getDescriptor() {
      return new SnapshotDescriptor(
          Coverage.EMPTY, Retention.KEEP_ALL, Map.of(), entries, List.of(), "AAAA");
    }

    @Override
    public ByteBuffer readFile(String name, long offset, int length) {
      byte[] contents = contentsByName.get(name);
      return ByteBuffer.wrap(
          Arrays.copyOfRange(
              contents, (int) offset, (int) Math.min(contents.length, offset + length)));
    }

    @Override
    public void close() {}
  }
}
