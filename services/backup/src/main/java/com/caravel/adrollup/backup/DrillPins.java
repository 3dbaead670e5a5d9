package com.caravel.adrollup.backup;

import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The archived segments that drills need, which no cleanup deletes. Each restore of a drill writes
 * {@code pins/DRILL_ID.BACKUP_ID} in the archive, a {@link Pin} in the encoding of {@link
 * StateFile}. Methods block.
 */
public record DrillPins(ArchiveRepository archive) {
  private static final String DIRECTORY = "pins";
  private static final Pattern NAME = Pattern.compile("[\\w-]+\\." + BackupId.TEXT_FORM);

  /** The segments of one backup that the cluster drillId has restored. */
  public record Pin(
      String drillId, BackupId backup, long backupTimeMs, List<ArchiveId> archiveIds) {}

  /** Returns all pins. A corrupt one is an error, because its drill may need any segment. */
  public List<Pin> readPins() throws IOException {
    List<Pin> pins = new ArrayList<>();
    for (String name : listNames()) {
      StateFile<Pin> file = getFile(name);
      pins.add(file.decode(archive.storage().getObject(file.path())));
    }
    return pins;
  }

  /** Deletes the pins of drillId, and returns their number. */
  public int deletePins(String drillId) throws IOException {
    List<String> names =
        listNames().stream().filter(name -> name.startsWith(drillId + ".")).toList();
    for (String name : names) {
      archive.storage().deleteObject(getFile(name).path());
    }
    return names.size();
  }

  /** The pin is effective only if the backup still exists afterwards. */
  void writePin(String drillId, BackupManifest manifest) throws IOException {
    StateFile<Pin> file = getFile(drillId + "." + manifest.id());
    archive
        .storage()
        .putObject(
            file.path(),
            file.encode(
                new Pin(drillId, manifest.id(), manifest.createdAtMs(), manifest.archiveIds())));
  }

  private List<String> listNames() throws IOException {
    return archive.storage().listNames(archive.getKey(DIRECTORY)).stream()
        .filter(NAME.asMatchPredicate())
        .toList();
  }

  private StateFile<Pin> getFile(String name) {
    return new StateFile<>(archive.getKey(DIRECTORY + "/" + name), 1, Pin.class);
  }
}
