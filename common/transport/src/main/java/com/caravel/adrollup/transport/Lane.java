package com.caravel.adrollup.transport;

/** A class of traffic with its own connection, so that it never queues behind another class. */
public enum Lane {
  CONTROL,
  FRESH,
  BACKLOG,
  QUERY,

  /**
   * Blocks of files. One thread encrypts a connection, which is slower than a disk, so this lane
   * has several. Its requests can overtake each other.
   */
  FILES
}
