package com.caravel.adrollup.serving.routing;

/**
 * What a node's reports and sources have done with tables since its start.
 *
 * @param scanCount the scans of reports that have read its tables
 * @param restartCount the attempts of its reports that could not use a table
 * @param skipCount the attempts of its reports that have called no shard
 * @param sentChunkCount the chunks of groups that it has sent to the nodes that finish them
 * @param outputCount the outputs of chunks that it now keeps
 */
public record RoutingStatus(
    long scanCount, long restartCount, long skipCount, long sentChunkCount, int outputCount) {}
