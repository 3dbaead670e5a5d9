package com.caravel.adrollup.serving.table;

import com.caravel.adrollup.model.event.Dimension;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Dimensions that are coded together, as sorted tuples. A rollup keeps a prefix of them, whose
 * length is its <i>depth</i>. The order only clusters keys: any combination of values is valid.
 */
public record Axis(List<Dimension> dimensions) {
  /** In the order in which they cut a rollup into tiles. Any other dimension is its own axis. */
  private static final List<List<Dimension>> HIERARCHIES =
      List.of(
          List.of(Dimension.PUBLISHER, Dimension.PLACEMENT),
          List.of(Dimension.CAMPAIGN, Dimension.AD_GROUP, Dimension.CREATIVE),
          List.of(Dimension.COUNTRY, Dimension.REGION));

  public Axis {
    dimensions = List.copyOf(dimensions);
  }

  /** Returns the shortest axes that have all of {@code dimensions} but the advertiser. */
  public static List<Axis> listAxes(Collection<Dimension> dimensions) {
    List<Axis> axes = new ArrayList<>();
    Set<Dimension> remaining = new TreeSet<>(dimensions);
    remaining.remove(Dimension.ADVERTISER);
    for (List<Dimension> hierarchy : HIERARCHIES) {
      int depth = remaining.stream().mapToInt(hierarchy::indexOf).max().orElse(-1) + 1;
      if (depth > 0) {
        axes.add(new Axis(hierarchy.subList(0, depth)));
        hierarchy.forEach(remaining::remove);
      }
    }
    remaining.forEach(dimension -> axes.add(new Axis(List.of(dimension))));
    return axes;
  }

  public int getDepth() {
    return dimensions.size();
  }

  public boolean isDeclared() {
    return dimensions.getFirst().isDeclared();
  }

  public boolean startsWith(Axis prefix) {
    return getDepth() >= prefix.getDepth()
        && dimensions.subList(0, prefix.getDepth()).equals(prefix.dimensions);
  }

  public TupleFormat getFormat() {
    return new TupleFormat(dimensions.stream().map(Dimension::isNumeric).toList());
  }
}
