package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.FieldKind;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.row.DimensionMask;
import java.util.List;
import java.util.stream.Stream;

/** A rollup that every advertiser keeps after its raw rows have expired. */
public record LongTermRollup(int dimensionMask, Grain grain) {
  /** Describes {@link #ALL} to users. */
  public static final String DESCRIPTION =
      "whole quarter hours with campaign alone, or whole days, in UTC or in the zone that the advertiser had when they expired, with one of these sets: campaign, ad_group, creative; publisher, placement; country, region; device, os, browser, ad_format; campaign, country, device; campaign and one declared dimension that had rollups";

  public static final List<LongTermRollup> ALL =
      Stream.concat(
              Stream.of(
                  create(List.of(Dimension.CAMPAIGN), Grain.QUARTER_HOUR),
                  create(
                      List.of(Dimension.CAMPAIGN, Dimension.COUNTRY, Dimension.DEVICE), Grain.DAY)),
              DimensionGroup.ALL.stream().map(group -> create(group.getDimensions(), Grain.DAY)))
          .toList();

  /** Each declared dimension is kept together with this. */
  public static final LongTermRollup DECLARED = create(List.of(Dimension.CAMPAIGN), Grain.DAY);

  /** Returns the declared groups that expire with the raw rows. */
  public static List<DimensionGroup> listRawOnlyGroups(Schema schema) {
    return schema.selectFields(FieldKind::isDimension).stream()
        .filter(DeclaredField::rawOnly)
        .map(field -> DimensionGroup.ofIndex(field.number()))
        .toList();
  }

  /**
   * Returns a bit for the index of each grain at which requiredMask's dimensions are kept, together
   * with declaredCount declared ones.
   */
  public static int findGrains(int requiredMask, int declaredCount) {
    return (declaredCount == 0
            ? ALL
            : declaredCount == 1 ? List.of(DECLARED) : List.<LongTermRollup>of())
        .stream()
            .filter(rollup -> DimensionMask.containsAll(rollup.dimensionMask, requiredMask))
            .mapToInt(rollup -> 1 << rollup.grain.getIndex())
            .reduce(0, (first, second) -> first | second);
  }

  private static LongTermRollup create(List<Dimension> dimensions, Grain grain) {
    return new LongTermRollup(DimensionMask.createMask(dimensions), grain);
  }
}
