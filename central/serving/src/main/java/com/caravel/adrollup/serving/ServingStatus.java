package com.caravel.adrollup.serving;

import com.caravel.adrollup.serving.routing.RoutingStatus;

/**
 * A node's serving tables, and the counters of its process.
 *
 * @param pendingCount the tables that it has yet to build, copy or verify, and the sealed days
 *     whose tables it does not know yet
 * @param tableCount the verified tables
 * @param recountCount the tables that it has recounted and found right
 * @param corruptCount the tables that it deleted as corrupt or wrong
 * @param diskRefusalCount how often it lacked the disk space for a table
 */
public record ServingStatus(
    int pendingCount,
    int tableCount,
    long tableBytes,
    long buildCount,
    long recountCount,
    long corruptCount,
    long diskRefusalCount,
    RoutingStatus routing) {}
