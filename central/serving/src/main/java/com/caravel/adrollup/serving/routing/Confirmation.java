package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.engine.result.PlanProfile;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.serving.shard.Frames;
import com.caravel.adrollup.serving.shard.UncoveredRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a snapshot has beside the tables of one query. Those of different shards add up.
 *
 * @param deltas for each layer, its signed groups; truncated if they exceeded the limit
 * @param groups the first selection of the {@link ShardRows ordinary rows}. If it is truncated, the
 *     snapshot stays pinned for further calls.
 * @param seals empty unless the request has asked for it
 */
record Confirmation(
    Digests digests, List<PartialResult> deltas, PartialResult groups, SealStatus seals) {
  private static final Codec<SealStatus> SEAL_CODEC = Codec.ofBinary(SealStatus.class);
  private static final Codec<Digests> DIGEST_CODEC = Codec.ofBinary(Digests.class);

  static final Codec<Confirmation> CODEC =
      new Codec<>(Confirmation::encodeConfirmation, Confirmation::decodeConfirmation);

  /** See {@link UncoveredRows}. */
  record Digests(DigestMap digestsByDay, List<Long> unconfirmedDays, List<Long> changedDays) {
    static Digests sumDigests(List<Digests> parts) {
      return new Digests(
          DigestMap.sumMaps(parts.stream().map(Digests::digestsByDay).toList()),
          parts.stream().flatMap(part -> part.unconfirmedDays.stream()).distinct().toList(),
          parts.stream().flatMap(part -> part.changedDays.stream()).distinct().toList());
    }
  }

  /** Returns the confirmation of one shard that had the events of all {@code parts}. */
  static Confirmation sumConfirmations(List<Confirmation> parts) {
    return new Confirmation(
        Digests.sumDigests(parts.stream().map(Confirmation::digests).toList()),
        IntStream.range(0, parts.getFirst().deltas.size())
            .mapToObj(
                layer -> sumGroups(parts.stream().map(part -> part.deltas.get(layer)).toList()))
            .toList(),
        sumGroups(parts.stream().map(Confirmation::groups).toList()),
        SealStatus.sumStatuses(parts.stream().map(Confirmation::seals).toList()));
  }

  long countRows() {
    return groups.getRowCount() + deltas.stream().mapToLong(PartialResult::getRowCount).sum();
  }

  /** Returns this confirmation without its ordinary groups, but with their statistics. */
  Confirmation removeGroups() {
    return new Confirmation(
        digests,
        deltas,
        groups.selectRows(new int[0]).withOmittedGroupCount(0).withProfile(PlanProfile.UNKNOWN),
        seals);
  }

  /** The sum has no rows if a part is truncated. An empty part may lack some sums. */
  private static PartialResult sumGroups(List<PartialResult> parts) {
    long omittedCount = parts.stream().mapToLong(PartialResult::getOmittedGroupCount).sum();
    List<PartialResult> filled = parts.stream().filter(part -> part.getRowCount() > 0).toList();
    PartialResult sum =
        omittedCount > 0 || filled.isEmpty()
            ? parts.getFirst().selectRows(new int[0])
            : filled.size() == 1 ? filled.getFirst() : ResultMerger.mergeResults(filled);
    return sum.withOmittedGroupCount(omittedCount)
        .withStats(ScanStats.sumStats(parts))
        .withProfile(PlanProfile.combineProfiles(omittedCount > 0 ? parts : filled));
  }

  private ByteBuffer encodeConfirmation() {
    List<ByteBuffer> frames = new ArrayList<>();
    frames.add(DIGEST_CODEC.encoder().apply(digests));
    frames.add(PartialResultCodec.encodeResult(groups));
    frames.add(
        seals.equals(SealStatus.EMPTY)
            ? ByteBuffer.allocate(0)
            : SEAL_CODEC.encoder().apply(seals));
    deltas.forEach(delta -> frames.add(PartialResultCodec.encodeResult(delta)));
    return Frames.joinFrames(frames);
  }

  private static Confirmation decodeConfirmation(ByteBuffer encoded) {
    List<ByteBuffer> frames = Frames.splitFrames(encoded);
    return new Confirmation(
        DIGEST_CODEC.decoder().apply(frames.getFirst()),
        frames.stream().skip(3).map(PartialResultCodec::decodeResult).toList(),
        PartialResultCodec.decodeResult(frames.get(1)),
        frames.get(2).hasRemaining()
            ? SEAL_CODEC.decoder().apply(frames.get(2))
            : SealStatus.EMPTY);
  }
}
