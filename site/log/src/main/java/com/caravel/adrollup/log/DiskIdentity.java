package com.caravel.adrollup.log;

/**
 * The identity of a site node's disk.
 *
 * @param id {@code NODE.RANDOM}, drawn when the node first starts on the disk
 * @param history the disk's own catch-ups, and the histories of the disks that it caught up from
 */
public record DiskIdentity(String id, DiskHistory history) {}
