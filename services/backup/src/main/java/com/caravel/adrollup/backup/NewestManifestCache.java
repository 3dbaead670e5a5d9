package com.caravel.adrollup.backup;

import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.transport.ObjectStorage.ListedObject;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a shard's newest intact manifest, and downloads nothing while the listing shows the same
 * versions of it and of all later ones. Methods block, and calls must not overlap.
 */
final class NewestManifestCache {
  private @Nullable BackupManifest manifest;
  private List<ListedObject> readObjects = List.of();

  /** Takes the result of {@link BackupRepository#listManifests(int)} for the shard with range. */
  @Nullable BackupManifest findManifest(
      BackupRepository repository, NavigableMap<BackupId, ListedObject> listing, HashRange range)
      throws IOException {
    if (!selectNewest(listing).equals(readObjects)) {
      manifest = repository.findNewestManifest(List.copyOf(listing.keySet()), range);
      readObjects = selectNewest(listing);
    }
    return manifest;
  }

  private List<ListedObject> selectNewest(NavigableMap<BackupId, ListedObject> listing) {
    return List.copyOf((manifest == null ? listing : listing.tailMap(manifest.id())).values());
  }
}
