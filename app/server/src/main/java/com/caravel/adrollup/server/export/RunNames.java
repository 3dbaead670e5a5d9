package com.caravel.adrollup.server.export;

import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.export.spill.BlockFile;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.report.ResultRow;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.server.query.CatalogNames;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/**
 * The names that a run of an asynchronous report has copied from the catalog. Each block is a
 * sequence of JSON arrays, in ascending order of advertiser.
 *
 * @param nameIndex the first advertiser in each block
 */
record RunNames(List<Long> nameIndex, BlockReader reader) implements CatalogNames.Source {
  private static final int BLOCK_BYTES = 128 << 10;

  /** A collision in the set of the rows' ids only copies a name that no row needs. */
  private static final int ID_HASH_BITS = 23;

  @FunctionalInterface
  interface BlockReader {
    ByteBuffer readBlock(int blockIndex) throws IOException, InterruptedException;
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  private record Name(long advertiser, Dimension dimension, long id, String text) {}

  /** Appends the names of source that rows may need to names, and returns their index. Blocks. */
  static List<Long> copyNames(
      CatalogNames.Source source, ReportQuery query, BlockFile rows, BlockFile names)
      throws IOException, InterruptedException {
    BitSet idHashes = collectIdHashes(query, rows);
    if (idHashes.isEmpty()) {
      return List.of();
    }
    List<Long> index = new ArrayList<>();
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    source.visitNames(
        null,
        (advertiser, dimension, id, text) -> {
          if (idHashes.get(hashId(dimension, id))) {
            if (block.size() == 0) {
              index.add(advertiser);
            }
            block.writeBytes(Json.toBytes(new Name(advertiser, dimension, id, text)));
            flushBlock(block, BLOCK_BYTES, names);
          }
        });
    flushBlock(block, 1, names);
    return index;
  }

  @Override
  public void visitNames(@Nullable NavigableSet<Long> advertisers, CatalogNames.Visitor visitor)
      throws IOException, InterruptedException {
    for (int blockIndex = 0; blockIndex < nameIndex.size(); blockIndex++) {
      long maxAdvertiser =
          blockIndex + 1 < nameIndex.size() ? nameIndex.get(blockIndex + 1) : Long.MAX_VALUE;
      if (advertisers != null
          && advertisers.subSet(nameIndex.get(blockIndex), true, maxAdvertiser, true).isEmpty()) {
        continue;
      }
      try (JsonParser parser =
          Json.MAPPER.createParser(new ByteBufferBackedInputStream(reader.readBlock(blockIndex)))) {
        MappingIterator<Name> names = Json.MAPPER.readValues(parser, Name.class);
        while (names.hasNextValue()) {
          Name name = names.nextValue();
          if (advertisers == null || advertisers.contains(name.advertiser())) {
            visitor.visitName(name.advertiser(), name.dimension(), name.id(), name.text());
          }
        }
      }
    }
  }

  private static BitSet collectIdHashes(ReportQuery query, BlockFile rows) throws IOException {
    Map<Dimension, Integer> keyIndexes = CatalogNames.findKeyIndexes(query);
    BitSet idHashes = new BitSet();
    for (int blockIndex = 0;
        !keyIndexes.isEmpty() && blockIndex < rows.getBlockCount();
        blockIndex++) {
      for (ReportRow row :
          ResultRow.listRows(query, PartialResultCodec.decodeResult(rows.readBlock(blockIndex)))) {
        keyIndexes.forEach(
            (dimension, keyIndex) -> idHashes.set(hashId(dimension, row.getLongKey(keyIndex))));
      }
    }
    return idHashes;
  }

  private static int hashId(Dimension dimension, long id) {
    return (int)
        (((id + dimension.getFieldName().hashCode()) * 0x9E3779B97F4A7C15L)
            >>> (Long.SIZE - ID_HASH_BITS));
  }

  private static void flushBlock(ByteArrayOutputStream block, int minBytes, BlockFile names) {
    if (block.size() >= minBytes) {
      try {
        names.appendBytes(block.toByteArray());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      block.reset();
    }
  }
}
