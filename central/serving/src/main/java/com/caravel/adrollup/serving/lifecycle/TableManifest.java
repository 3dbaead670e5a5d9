package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.store.RowDigest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a table stands for. It is the table's attachment, as JSON.
 *
 * @param digests of each advertiser's sealed events, summed over all shards. A partition has those
 *     of the whole advertiser.
 * @param excludedAdvertisers those of the bucket for which the table does not stand
 * @param sourceNodes the replicas from which it was built, and against which it is not verified
 * @param omittedDimensions those of its slot that it lacks, because they have too many values
 * @param declaredDimensions those that its slot had when it was built
 * @param digestsByDay of the days that a multi-day table has; empty for any other table
 */
public record TableManifest(
    TableId id,
    DigestMap digests,
    List<Long> excludedAdvertisers,
    List<String> sourceNodes,
    List<Dimension> omittedDimensions,
    List<Dimension> declaredDimensions,
    DigestMap digestsByDay) {

  /** Returns the dimensions that the table lacks of those that its slot has with {@code schema}. */
  public List<Dimension> listMissingDimensions(Schema schema) {
    return id.key().slot().isDeclared()
        ? Stream.concat(
                omittedDimensions.stream(),
                schema.listRollupDimensions().stream()
                    .filter(dimension -> !declaredDimensions.contains(dimension)))
            .toList()
        : omittedDimensions;
  }

  /**
   * Returns the digest of the events for which the table stands, unless it excludes the advertiser.
   */
  public Optional<RowDigest> findDigest(long advertiser) {
    return id.key().slot().containsAdvertiser(advertiser)
            && !excludedAdvertisers.contains(advertiser)
        ? Optional.of(digests.getDigest(advertiser))
        : Optional.empty();
  }
}
