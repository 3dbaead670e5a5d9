package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.shard.SealProtocol.Seal;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import java.time.LocalDate;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each seal's digests by advertiser in a file that the seal's digest names. Methods block.
 */
record SealIndexFiles(Disk disk) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SealIndexFiles.class);
  private static final String DIRECTORY = "serving/seals";
  private static final int FORMAT_VERSION = 1;

  /** The contents of a file, which repeat its name. */
  record StoredIndex(Seal seal, DigestMap advertisers) {}

  Optional<DigestMap> readDigests(Seal seal) {
    try {
      return Optional.ofNullable(getFile(seal).read(disk))
          .filter(stored -> stored.seal().equals(seal))
          .map(StoredIndex::advertisers);
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Recomputing the unreadable index of {}: {}", seal, e.toString());
      return Optional.empty();
    }
  }

  /** Returns {@code advertisers}, also if the write fails. */
  DigestMap writeDigests(Seal seal, DigestMap advertisers) {
    try {
      disk.createDirectory(DIRECTORY);
      getFile(seal).write(disk, new StoredIndex(seal, advertisers));
    } catch (IOException e) {
      LOGGER.warn("The next start must recompute the index of {}: {}", seal, e.toString());
    }
    return advertisers;
  }

  void deleteOtherFiles(Set<Seal> keptSeals) throws IOException {
    Set<String> keptPaths =
        keptSeals.stream().map(seal -> getFile(seal).path()).collect(Collectors.toSet());
    for (String name : disk.list(DIRECTORY)) {
      if (!keptPaths.contains(DIRECTORY + "/" + name)) {
        disk.delete(DIRECTORY + "/" + name);
      }
    }
  }

  private static StateFile<StoredIndex> getFile(Seal seal) {
    return new StateFile<>(
        "%s/%s_%016x"
            .formatted(
                DIRECTORY,
                LocalDate.ofEpochDay(seal.dayStartMs() / TableKey.DAY_MS),
                seal.digest().digest()),
        FORMAT_VERSION,
        StoredIndex.class);
  }
}
