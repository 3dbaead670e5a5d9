package com.caravel.adrollup.cli.backup;

import com.caravel.adrollup.backup.ClusterStorage;
import com.caravel.adrollup.backup.ObsoleteBackups;
import com.caravel.adrollup.backup.SupersededHeartbeat;
import com.caravel.adrollup.cli.topology.BackupRequests;
import com.caravel.adrollup.cli.topology.ChangeExecutor;
import com.caravel.adrollup.cli.topology.ChangeOptions;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.settings.BackupUrlHistory;
import com.caravel.adrollup.model.settings.LineageState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code adrollup backup reclaim}. */
@Command(
    name = "reclaim",
    description =
        "Deletes the backups from before a takeover or a split, and resumes the archive's cleanup.")
final class ReclaimCommand implements Callable<Integer> {
  @Mixin private ChangeOptions options = new ChangeOptions();

  @Option(names = "--yes", description = RetentionCommand.YES_DESCRIPTION)
  private boolean confirmed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ChangeExecutor executor = options.createExecutor();
    ClusterStorage storage = new ClusterStorage(executor.observeCluster().topology());
    ObsoleteBackups backups = ObsoleteBackups.findBackups(storage);
    System.out.println("Obsolete backups: " + backups.ids());
    for (String url : backups.previousUrls()) {
      System.out.println(
          "The backups at the previous backup_url will lose their archived rows: " + url);
    }
    List<String> previousUrls = storage.topology().settings().get(BackupUrlHistory.PREVIOUS_URLS);
    for (String url : previousUrls) {
      System.out.println("A takeover will no longer read the previous backup_url: " + url);
    }
    RetentionCommand.checkConfirmed(confirmed);
    if (!storage.isReclaimed()) {
      System.out.println("Checking that no node of an earlier lineage runs; this can take minutes");
      new SupersededHeartbeat(storage).checkStopped();
      executor.executeChange(
          new UpdateSettings(
              settings ->
                  LineageState.applyTransition(
                      settings, state -> state.reclaimStorage(storage.getLineage()))));
    }
    if (!previousUrls.isEmpty()) {
      if (storage.hasBackupUrl()) {
        // The newest backup can precede documents that only a previous location has.
        BackupRequests.createBackup(
            executor.getDirectory(), storage.topology().getActiveShards().getFirst());
      }
      executor.executeChange(
          new UpdateSettings(settings -> BackupUrlHistory.removeUrls(settings, previousUrls)));
    }
    backups.deleteBackups();
    System.out.println("Deleted backups: " + backups.ids().size());
    return 0;
  }
}
