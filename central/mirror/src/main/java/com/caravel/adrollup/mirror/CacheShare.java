package com.caravel.adrollup.mirror;

import java.util.List;

/** The bytes of chunks that one mirror may keep on one node, for each lane. */
record CacheShare(long freshBytes, long backlogBytes) {
  static final CacheShare NONE = new CacheShare(0, 0);

  /** A mirror, or its session on a worker. */
  interface User {
    boolean usesFreshCache();

    boolean usesBacklogCache();
  }

  /** Divides each lane's half of cacheBytes among user and the others that use that lane. */
  static CacheShare computeShare(long cacheBytes, User user, List<User> allUsers) {
    List<User> others = allUsers.stream().filter(other -> !other.equals(user)).toList();
    return new CacheShare(
        cacheBytes / 2 / (1 + others.stream().filter(User::usesFreshCache).count()),
        cacheBytes / 2 / (1 + others.stream().filter(User::usesBacklogCache).count()));
  }

  CacheShare plus(CacheShare other) {
    return new CacheShare(freshBytes + other.freshBytes, backlogBytes + other.backlogBytes);
  }

  long getTotalBytes() {
    return freshBytes + backlogBytes;
  }
}
