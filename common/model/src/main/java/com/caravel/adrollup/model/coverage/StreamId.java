package com.caravel.adrollup.model.coverage;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HexFormat;

/**
 * Identifies the batches that one incarnation (one process start) of a site node wrote. The text
 * form is {@code group.node.incarnation}, with the incarnation as 16 hexadecimal digits; it is a
 * valid file name.
 */
public record StreamId(String group, String node, long incarnation)
    implements Comparable<StreamId> {

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static StreamId parse(String text) {
    String[] parts = text.split("\\.", -1);
    if (parts.length != 3) {
      throw new IllegalArgumentException(
          "Stream id '%s' is not group.node.incarnation".formatted(text));
    }
    return new StreamId(parts[0], parts[1], HexFormat.fromHexDigitsToLong(parts[2]));
  }

  @Override
  public int compareTo(StreamId other) {
    int order = group.compareTo(other.group);
    if (order == 0) {
      order = node.compareTo(other.node);
    }
    return order == 0 ? Long.compare(incarnation, other.incarnation) : order;
  }

  @JsonValue
  @Override
  public String toString() {
    return group + '.' + node + '.' + HexFormat.of().toHexDigits(incarnation);
  }
}
