package com.caravel.adrollup.serving.table;

import com.caravel.adrollup.model.event.EventType;
import java.util.List;

/**
 * The JSON that describes a table's columns and locates its parts. Blocks refer to axes, event
 * types and sums by their indexes in these lists.
 *
 * @param dictionaries for each axis, the tuples of each depth from 1
 * @param sectionsOffset locates a block with a row for each {@link Section}
 */
public record TableMetadata(
    TableSpec spec,
    List<Axis> axes,
    List<EventType> types,
    List<StoredSum> sums,
    List<List<DictionaryCodec.Location>> dictionaries,
    long sectionsOffset,
    long attachmentOffset) {}
