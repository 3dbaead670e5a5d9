package com.caravel.adrollup.serving.exchange;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;

/**
 * The address of encoded groups of one partition, in the {@link ChunkStore} of {@code nodeName}.
 *
 * @param index the position among the chunks of {@code outputId}
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"nodeName", "outputId", "index", "partitionIndex", "rowCount", "byteCount"})
public record Chunk(
    String nodeName, long outputId, int index, int partitionIndex, int rowCount, int byteCount) {}
