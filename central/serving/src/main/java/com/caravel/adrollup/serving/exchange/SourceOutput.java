package com.caravel.adrollup.serving.exchange;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.serving.shard.Frames;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The groups that one source has computed.
 *
 * @param groups those that travel with the response. It has the statistics and the omitted count of
 *     the whole output.
 * @param chunks those that stay on the source's node until their consumers fetch them
 */
public record SourceOutput(PartialResult groups, List<Chunk> chunks) {
  private static final Codec<Chunk[]> CHUNK_CODEC = Codec.ofJson(Chunk[].class);

  public static final Codec<SourceOutput> CODEC =
      new Codec<>(SourceOutput::encodeOutput, SourceOutput::decodeOutput);

  public SourceOutput(PartialResult groups) {
    this(groups, List.of());
  }

  /** Returns one output with the chunks of all {@code parts}, which have no other groups. */
  public static SourceOutput joinChunks(List<SourceOutput> parts) {
    List<PartialResult> summaries = parts.stream().map(SourceOutput::groups).toList();
    return new SourceOutput(
        summaries
            .getFirst()
            .withStats(ScanStats.sumStats(summaries))
            .withOmittedGroupCount(
                summaries.stream().mapToLong(PartialResult::getOmittedGroupCount).max().orElse(0)),
        parts.stream().flatMap(part -> part.chunks.stream()).toList());
  }

  private ByteBuffer encodeOutput() {
    ByteBuffer encodedGroups = PartialResultCodec.encodeResult(groups);
    return Frames.joinFrames(
        chunks.isEmpty()
            ? List.of(encodedGroups)
            : List.of(encodedGroups, CHUNK_CODEC.encoder().apply(chunks.toArray(Chunk[]::new))));
  }

  private static SourceOutput decodeOutput(ByteBuffer encoded) {
    List<ByteBuffer> frames = Frames.splitFrames(encoded);
    return new SourceOutput(
        PartialResultCodec.decodeResult(frames.getFirst()),
        frames.size() == 1 ? List.of() : List.of(CHUNK_CODEC.decoder().apply(frames.getLast())));
  }
}
