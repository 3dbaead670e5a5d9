package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.event.Dimension;

/** Groups by a dimension. Ids sort numerically, and strings by code point (UTF-8 byte order). */
public record DimensionKey(Dimension dimension) implements GroupKey {
  @Override
  public String getFieldName() {
    return dimension.getFieldName();
  }
}
