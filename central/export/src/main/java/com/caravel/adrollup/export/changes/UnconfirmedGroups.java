package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.PositionCodec;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The site groups whose watermarks had not passed a first cursor when it was returned. Its sketch
 * may include rows of their batches that its log position lacks. No query must include such a row
 * until the coverage of these groups has changed.
 *
 * @param groupMask has a bit for the index of each such group in the topology, modulo 64
 * @param checksum a hash of their names and their coverage
 */
record UnconfirmedGroups(long groupMask, long checksum) {
  static final UnconfirmedGroups NONE = new UnconfirmedGroups(0, 0);

  static UnconfirmedGroups of(
      Topology topology, Predicate<SiteGroup> isUnconfirmed, Coverage coverage) {
    long groupMask = 0;
    for (int index = 0; index < topology.groups().size(); index++) {
      groupMask |= isUnconfirmed.test(topology.groups().get(index)) ? 1L << index : 0;
    }
    return new UnconfirmedGroups(groupMask, computeChecksum(groupMask, topology, coverage));
  }

  boolean hasCoverageChanged(Topology topology, Coverage coverage) {
    return groupMask != 0 && checksum != computeChecksum(groupMask, topology, coverage);
  }

  private static long computeChecksum(long groupMask, Topology topology, Coverage coverage) {
    List<String> names =
        IntStream.range(0, topology.groups().size())
            .filter(index -> (groupMask & (1L << index)) != 0)
            .mapToObj(index -> topology.groups().get(index).name())
            .toList();
    String position =
        PositionCodec.encodePosition(
            coverage.filterStreams(stream -> names.contains(stream.group())));
    return UUID.nameUUIDFromBytes((names + position).getBytes(StandardCharsets.UTF_8))
        .getLeastSignificantBits();
  }
}
