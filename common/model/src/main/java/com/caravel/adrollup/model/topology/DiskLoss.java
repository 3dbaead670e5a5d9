package com.caravel.adrollup.model.topology;

import com.caravel.adrollup.model.coverage.Coverage;
import java.util.List;

/**
 * The details of a {@link DataLoss} in which a group lost two or three disks, and was kept.
 *
 * @param diskIds the ids of all disks that the group had had, apart from its present ones
 * @param mirrored the batches that the shards hold and that the present disks do not list. Every
 *     later checkpoint includes them, so that a replica without them cannot satisfy it.
 */
public record DiskLoss(List<String> diskIds, Coverage mirrored) {
  public DiskLoss {
    diskIds = List.copyOf(diskIds);
  }
}
