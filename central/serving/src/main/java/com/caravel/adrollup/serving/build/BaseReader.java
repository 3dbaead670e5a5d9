package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.Block;
import com.caravel.adrollup.serving.table.Leaf;
import com.caravel.adrollup.serving.table.LeafIndex;
import com.caravel.adrollup.serving.table.Section;
import com.caravel.adrollup.serving.table.StoredSum;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TableMetadata;
import com.caravel.adrollup.serving.table.TupleFormat;
import com.caravel.adrollup.serving.table.TupleList;
import com.caravel.adrollup.store.column.ByteOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the entries of a table's base rollups as the input of another table. All batches have the
 * same {@link InputRows#tuples}, apart from the advertiser's. Not thread-safe.
 */
final class BaseReader {
  private static final int BATCH_ROW_COUNT = 4 * PackedRows.MAX_BLOCK_ROW_COUNT;

  /** Receives rows that are valid only during the call. */
  interface RowConsumer {
    void acceptRows(InputRows rows) throws IOException;
  }

  private final TableFile table;
  private final TableMetadata metadata;
  private final List<TupleList> dictionaries = new ArrayList<>();
  private final LeafIndex index = new LeafIndex();
  private final Leaf leaf = new Leaf();
  private final Block block = new Block();
  private final int[] positions = new int[Leaf.MAX_CHUNK_ENTRY_COUNT];
  private final long[] values = new long[Leaf.MAX_CHUNK_ENTRY_COUNT];
  private final int[][] leafCodes;
  private final int[][] keys;
  private final long[][] sums;
  private int rowCount;

  BaseReader(TableFile table) {
    this.table = table;
    metadata = table.getMetadata();
    int axisCount = metadata.axes().size();
    for (int axis = 0; axis < axisCount; axis++) {
      TupleList tuples = new TupleList();
      TupleFormat format = metadata.axes().get(axis).getFormat();
      int depth = metadata.axes().get(axis).getDepth();
      table.visitDictionary(
          axis, depth, (_, tuple) -> tuples.addTuple(tuple, 0, format.findColumn(tuple, 0, depth)));
      dictionaries.add(tuples);
    }
    int capacity = BATCH_ROW_COUNT + Leaf.MAX_CHUNK_ENTRY_COUNT;
    leafCodes = new int[axisCount][Leaf.MAX_KEY_COUNT];
    keys = new int[1 + axisCount + InputRows.TIME_AND_TYPE_COLUMN_COUNT][capacity];
    int maxNumber = metadata.sums().stream().mapToInt(StoredSum::number).max().orElseThrow();
    sums = new long[maxNumber + 1][capacity];
  }

  /** Returns the tuples of each axis. */
  List<TupleList> listDictionaries() {
    return dictionaries;
  }

  /** Passes the entries of {@code section}, which has no coarse sums, to {@code consumer}. */
  void readSection(Section section, RowConsumer consumer) throws IOException {
    ByteOutput advertiser = new ByteOutput();
    TupleFormat.writeNumber(section.advertiser(), advertiser);
    List<TupleList> tuples = new ArrayList<>(dictionaries);
    tuples.addFirst(
        TupleList.copyTuples(advertiser.getBytes(), new int[] {0, advertiser.getLength()}));
    index.loadIndex(table, table.readRollups(section).getFirst());
    rowCount = 0;
    for (int leafIndex = 0; leafIndex < index.getLeafCount(); leafIndex++) {
      table.prefetchBytes(index.getStartOffset(leafIndex), index.getEndOffset(leafIndex));
      leaf.loadLeaf(table, index.getKeysOffset(leafIndex));
      for (int axis = 0; axis < leafCodes.length; axis++) {
        leaf.getKeys().readInts(axis, leafCodes[axis]);
      }
      for (int chunk = 0; chunk < leaf.getChunkCount(); chunk++) {
        if (rowCount > BATCH_ROW_COUNT) {
          consumer.acceptRows(new InputRows(rowCount, tuples, keys, sums));
          rowCount = 0;
        }
        addChunk(chunk);
      }
    }
    consumer.acceptRows(new InputRows(rowCount, tuples, keys, sums));
  }

  private void addChunk(int chunk) {
    leaf.loadEntries(chunk, block, positions);
    int count = block.getRowCount();
    int keyBits = Leaf.getKeyBits(leaf.getKeyCount());
    for (int axis = 0; axis < leafCodes.length; axis++) {
      int[] codes = leafCodes[axis];
      int[] column = keys[1 + axis];
      for (int entry = 0; entry < count; entry++) {
        column[rowCount + entry] = codes[positions[entry] & ((1 << keyBits) - 1)];
      }
    }
    int firstCell = InputRows.findCell(table.getSpec().fromMs());
    int typeCode = metadata.types().get(leaf.getTypeIndex(chunk)).getCode();
    for (int entry = 0; entry < count; entry++) {
      keys[1 + leafCodes.length][rowCount + entry] = firstCell + (positions[entry] >>> keyBits);
      keys[2 + leafCodes.length][rowCount + entry] = typeCode;
    }
    for (int sum = 0; sum < metadata.sums().size(); sum++) {
      StoredSum stored = metadata.sums().get(sum);
      if (!stored.coarse()) {
        block.readLongs(Leaf.FIRST_SUM_COLUMN + sum, 0, count, values);
        System.arraycopy(values, 0, sums[stored.number()], rowCount, count);
      }
    }
    rowCount += count;
  }
}
