package com.caravel.adrollup.store.dictionary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.file.CorruptionListener;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.SpillArena;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ImmutableDictionaryTest {
  private static final int INVENTORY_INDEX = DimensionGroup.INVENTORY.getIndex();

  private final NodeEnvironment environment =
      new Simulation(1, Simulation.createTopology(List.of("us-east"), 1, Settings.DEFAULTS))
          .getMachine("central-1")
          .start();
  private final StoreDirectory directory = new StoreDirectory(environment, CorruptionListener.NONE);
  private final ParallelTasks tasks = new ParallelTasks(environment.loop(), 1, () -> {});
  private final SplittableRandom random = new SplittableRandom(1);

  @AutoClose
  private final SpillArena arena =
      new SpillArena(directory, MemoryBudget.DICTIONARY_MERGE.getBytes());

  @Test
  void packsIntsOfEveryWidth() throws IOException {
    for (int width = 1; width <= Integer.SIZE; width++) {
      int shift = Integer.SIZE - width;
      int[] values = random.ints(1 + random.nextInt(2_000)).map(value -> value >> shift).toArray();
      ByteOutput file = new ByteOutput();
      file.writeBytes(new byte[width], width);
      PackedInts.Location location = PackedInts.writeArray(file, values);
      PackedInts packed =
          new PackedInts(
              new ByteSource("", MemorySegment.ofArray(file.getBytes()), _ -> {}), location);

      assertThat(location.width()).isLessThanOrEqualTo(width);
      assertThat(packed.toArray()).isEqualTo(values);
      // The first reads are from the file, and the later ones from its copy.
      int[] indexes = random.ints(values.length, 0, values.length).toArray();
      assertThat(Arrays.stream(indexes).map(packed::mapCode).toArray())
          .isEqualTo(Arrays.stream(indexes).map(index -> values[index]).toArray());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 17, 5_000})
  void conversionKeepsAllCodes(int tupleCount) throws IOException {
    Dictionary expected = createDictionary(7, tupleCount);
    Dictionary converted = createDictionary(7, tupleCount);

    converted.makeImmutable(directory, tasks);
    Dictionary reopened =
        DictionaryFile.open(directory, DictionaryFile.ofImmutable(converted).entry()).dictionary();

    assertThat(converted.getMemoryBytes()).isZero();
    for (int part = 0; part < Dictionary.BUILT_IN_PART_COUNT; part++) {
      assertThat(describePart(reopened, part)).isEqualTo(describePart(expected, part));
    }
  }

  /** The largest size has several sorted runs for each source, and several ranges of values. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 110_000})
  void mergeNumbersExactlyTheUsedTuples(int tupleCount) throws IOException {
    List<DictionaryMerger.Source> sources = new ArrayList<>();
    for (int seed = 0; seed < 2; seed++) {
      sources.add(selectTuples(createDictionary(seed, tupleCount), _ -> random.nextInt(10) > 0));
    }
    sources.add(selectTuples(createDictionary(0, tupleCount / 8), _ -> random.nextBoolean()));
    sources.getLast().dictionary().makeImmutable(directory, tasks);

    DictionaryMerger.Result result =
        DictionaryMerger.mergeDictionaries(directory, sources, 1, () -> {}, arena);

    for (int part = 0; part < Dictionary.BUILT_IN_PART_COUNT; part++) {
      GroupDictionary merged = result.file().dictionary().getPart(part);
      BitSet targetCodes = new BitSet();
      for (int index = 0; index < sources.size(); index++) {
        GroupDictionary source = sources.get(index).dictionary().getPart(part);
        IntArray translation = result.getTranslation(index, part);
        BitSet usedCodes = sources.get(index).usedCodes().get(part);
        usedCodes.stream().forEach(code -> targetCodes.set(translation.get(code)));
        assertThat(
                usedCodes.stream()
                    .filter(
                        code ->
                            !Arrays.equals(
                                source.getTuple(code), merged.getTuple(translation.get(code)))))
            .isEmpty();
      }
      assertThat(targetCodes.cardinality()).isEqualTo(merged.getTupleCount());
    }
  }

  @Test
  void mergedBytesDependOnlyOnTheSetOfTuples() throws IOException {
    Dictionary source = createDictionary(1, 4_000);
    DictionaryFile whole = mergeSources(selectTuples(source, _ -> true));
    Dictionary even = mergeSources(selectTuples(source, code -> code % 2 == 0)).dictionary();

    DictionaryFile joined =
        mergeSources(selectTuples(source, code -> code % 4 != 0), selectTuples(even, _ -> true));

    assertThat(readBytes(joined)).isEqualTo(readBytes(whole));
    Dictionary merged = whole.dictionary();
    assertThat(
            IntStream.range(0, merged.getValueCount(Dimension.PLACEMENT))
                .mapToObj(code -> merged.getUtf8(Dimension.PLACEMENT, code)))
        .isSortedAccordingTo(Arrays::compareUnsigned);
    assertThat(merged.findValueCode(Dimension.PLACEMENT, "https://absent")).isEqualTo(-1);
  }

  @Test
  void spilledMergeWritesTheSameBytes() throws IOException {
    List<DictionaryMerger.Source> sources =
        List.of(
            selectTuples(createDictionary(1, 70_000), code -> code % 20 > 0),
            selectTuples(createDictionary(2, 9_000), code -> code % 3 > 0));
    sources.getLast().dictionary().makeImmutable(directory, tasks);
    byte[] expected = readBytes(mergeSources(sources.getFirst(), sources.getLast()));

    try (SpillArena spilling = new SpillArena(directory, /* maxHeapBytes= */ 0)) {
      DictionaryMerger.Result result =
          DictionaryMerger.mergeDictionaries(directory, sources, 1, () -> {}, spilling);

      assertThat(readBytes(result.file())).isEqualTo(expected);
    }
  }

  @Test
  void corruptByteNeverChangesAResult() throws IOException {
    DictionaryFile file = mergeSources(selectTuples(createDictionary(1, 40), _ -> true));
    List<Object> expected = describeParts(file.dictionary());
    byte[] bytes = readBytes(file);
    int detectedCount = 0;
    for (int attempt = 0; attempt < 200; attempt++) {
      byte[] corrupt = bytes.clone();
      corrupt[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      FileEntry entry = new FileEntry(attempt + DictionaryFile.IMMUTABLE_EXTENSION, bytes.length);
      try (DiskFile copy = environment.disk().create(StoreDirectory.getPath(entry.name()))) {
        copy.append(ByteBuffer.wrap(corrupt));
      }
      try {
        assertThat(describeParts(DictionaryFile.open(directory, entry).dictionary()))
            .isEqualTo(expected);
      } catch (CorruptFileException | CorruptStoreException e) {
        detectedCount++;
      }
    }
    assertThat(detectedCount).isGreaterThan(150);
  }

  /** The first searches read the file, and the later ones its copies. */
  @Test
  void searchOfManyValuesFindsTheCodeOfEach() throws IOException {
    Dictionary expected = createDictionary(7, 5_000);
    Dictionary converted = createDictionary(7, 5_000);
    converted.makeImmutable(directory, tasks);
    Column source = expected.getPart(INVENTORY_INDEX).getColumn(1);
    MappedColumn column = converted.getMapped().parts().get(INVENTORY_INDEX).getColumn(1);

    for (int count : new int[] {0, 1, 12, 100, 3_000}) {
      byte[][] texts = new byte[count][];
      for (int index = 0; index < count; index++) {
        byte[] value = source.getValue(random.nextInt(source.getValueCount()));
        texts[index] =
            switch (random.nextInt(8)) {
              case 0 -> new byte[0];
              case 1 -> new byte[] {(byte) 0xFF};
              case 2, 3 -> Arrays.copyOf(value, random.nextInt(value.length + 2));
              default -> value;
            };
      }

      assertThat(column.findValueCodes(texts))
          .isEqualTo(Arrays.stream(texts).mapToInt(source::findValueCode).toArray());
    }
  }

  @Test
  void successorKeepsOnlyTheCodesOfAdvertisers() {
    Dictionary full = createDictionary(7, 500);

    Dictionary successor = full.createSuccessor();

    int advertiserCount = full.getValueCount(Dimension.ADVERTISER);
    assertThat(successor.getTupleCount(DimensionGroup.AD)).isEqualTo(advertiserCount).isPositive();
    assertThat(successor.getTupleCount(DimensionGroup.INVENTORY)).isZero();
    for (int code = 0; code < advertiserCount; code++) {
      assertThat(successor.getLong(Dimension.ADVERTISER, code))
          .isEqualTo(full.getLong(Dimension.ADVERTISER, code));
    }
  }

  /** The tuples of the reasons are single values, which are verified in another pass. */
  @ParameterizedTest
  @ValueSource(ints = {0, Dictionary.REASON_PART})
  void verificationFindsHashesOfOtherTuples(int partIndex) throws IOException {
    try (DataFileWriter writer =
        new DataFileWriter(directory, DictionaryFile.IMMUTABLE_EXTENSION)) {
      List<MappedGroup.Location> parts =
          DictionaryMerger.writeBody(
                  writer,
                  List.of(selectTuples(createDictionary(1, 40), _ -> true)),
                  /* storesHashes= */ true,
                  tasks,
                  arena,
                  new ArrayList<>())
              .parts();
      MappedGroup.Location part = parts.get(partIndex);
      parts.set(
          partIndex,
          new MappedGroup.Location(
              PackedInts.writeArray(writer, random.ints(part.hashes().length()).toArray()),
              part.columns()));

      assertThatThrownBy(
              () ->
                  MappedDictionary.finishFile(
                      directory, writer, new MappedDictionary.Metadata(true, parts), tasks))
          .hasMessageContaining("tuple hash");
    }
  }

  @Test
  void openingConvertsAllButTheNewestLogs() throws IOException {
    List<FileEntry> logs = new ArrayList<>();
    for (int seed = 0; seed < 4; seed++) {
      logs.add(
          DictionaryFile.createEmpty(directory, createDictionary(seed, 30))
              .saveNewTuples(directory)
              .entry());
    }

    List<DictionaryFile> files = DictionaryFile.openAll(directory, logs);

    assertThat(files)
        .map(file -> file.dictionary().isImmutable())
        .containsExactly(true, true, false, false);
    ((SimulatedDisk) environment.disk()).setTotalBytes(0);
    List<DictionaryFile> filesOnFullDisk = DictionaryFile.openAll(directory, logs);
    for (int seed = 0; seed < logs.size(); seed++) {
      assertThat(describeParts(createDictionary(seed, 30)))
          .isEqualTo(describeParts(files.get(seed).dictionary()))
          .isEqualTo(describeParts(filesOnFullDisk.get(seed).dictionary()));
    }
  }

  /** Above 4 MiB, the loaders resize their tables for the rest of the log. */
  @Test
  void largeLogLoadsWithItsCodes() throws IOException {
    Dictionary expected = createDictionary(1, 16_000);
    FileEntry log =
        DictionaryFile.createEmpty(directory, expected).saveNewTuples(directory).entry();

    Dictionary loaded = DictionaryFile.open(directory, log).dictionary();

    assertThat(log.sizeBytes()).isGreaterThan(5 << 20);
    assertThat(describePart(loaded, INVENTORY_INDEX))
        .isEqualTo(describePart(expected, INVENTORY_INDEX));
  }

  @Test
  void fullUnionKeepsTheNewestDictionaries() throws IOException {
    List<DictionaryFile> newestFirst = new ArrayList<>();
    UnionFile union = null;
    for (int day = 0; day < 12; day++) {
      Dictionary dictionary = new Dictionary();
      for (int index = 0; index < 10; index++) {
        byte[] tuple = new byte[Tuples.AD_TUPLE_BYTES];
        random.nextBytes(tuple);
        dictionary.getGroup(DimensionGroup.AD).internTuple(tuple);
      }
      newestFirst.addFirst(mergeSources(selectTuples(dictionary, _ -> true)));
      for (UnionFile.Update update;
          (update = UnionFile.planUpdate(union, newestFirst, 85)) != null; ) {
        UnionFile.writeUpdate(directory, union, update, tasks);
        union = UnionFile.open(directory);
      }
      UnionFile updated = Objects.requireNonNull(union);
      assertThat(newestFirst)
          .filteredOn(file -> !updated.getTranslations(file.entry().name()).isEmpty())
          .isEqualTo(newestFirst.subList(0, Math.min(8, day + 1)));
    }
  }

  /** The sources stand for the generations of one day. The result is small. */
  @Test
  void mergesDictionariesThatExceedTheirPartOfTheHeap() {
    DictionaryMerger.Source source = selectTuples(createDictionary(1, 2_000), _ -> true);
    long tupleCount = source.usedCodes().stream().mapToLong(BitSet::length).sum();
    DictionaryMerger.Source[] sources =
        new DictionaryMerger.Source
            [(int) (MemoryBudget.DICTIONARY_MERGE.getBytes() / 12 / tupleCount) + 1];
    Arrays.fill(sources, source);

    assertThatCode(() -> mergeSources(sources)).doesNotThrowAnyException();
  }

  @Test
  void startOnAFullDiskCompressesAllButTheNewestLogs() throws IOException {
    List<FileEntry> logs = new ArrayList<>();
    for (int generation = 0; generation < 4; generation++) {
      logs.add(
          DictionaryFile.createEmpty(directory, createDictionary(generation, 400))
              .saveNewTuples(directory)
              .entry());
    }
    SimulatedDisk disk = (SimulatedDisk) environment.disk();
    disk.setTotalBytes(0);

    List<DictionaryFile> files = DictionaryFile.openAll(directory, logs);

    disk.setTotalBytes(SimulatedDisk.DEFAULT_TOTAL_BYTES);
    for (int generation = 0; generation < 2; generation++) {
      Dictionary dictionary = files.get(generation).dictionary();
      List<Object> expected = describeParts(createDictionary(generation, 400));
      long memoryBytes = dictionary.getMemoryBytes();
      assertThat(dictionary.isAppendable()).isFalse();
      assertThat(describeParts(dictionary)).isEqualTo(expected);
      dictionary.makeImmutable(directory, tasks);
      assertThat(describeParts(dictionary)).isEqualTo(expected);
      assertThat(memoryBytes)
          .isLessThanOrEqualTo(DictionaryFile.ofImmutable(dictionary).entry().sizeBytes());
    }
  }

  @Test
  @ExpectedToFail(
      value = "A log can be read only in memory; see journal/bugs/dictionaries-on-a-full-disk.md",
      withExceptions = AssertionError.class)
  void startOnAFullDiskLoadsOnlyTheNewestLogs() throws IOException {
    List<FileEntry> logs = new ArrayList<>();
    for (int generation = 1; generation <= 4; generation++) {
      logs.add(
          DictionaryFile.createEmpty(directory, createDictionary(generation, 40))
              .saveNewTuples(directory)
              .entry());
    }
    ((SimulatedDisk) environment.disk()).setTotalBytes(0);

    assertThat(DictionaryFile.openAll(directory, logs))
        .filteredOn(file -> file.dictionary().getMemoryBytes() > 0)
        .hasSizeLessThanOrEqualTo(2);
  }

  @BeforeEach
  void createDirectory() throws IOException {
    environment.disk().createDirectory(StoreDirectory.PATH);
  }

  private DictionaryFile mergeSources(DictionaryMerger.Source... sources) throws IOException {
    return DictionaryMerger.mergeDictionaries(directory, List.of(sources), 1, () -> {}, arena)
        .file();
  }

  private static byte[] readBytes(DictionaryFile file) {
    return file.getSource().getBytes().toArray(ValueLayout.JAVA_BYTE);
  }

  private static DictionaryMerger.Source selectTuples(Dictionary dictionary, IntPredicate isUsed) {
    List<BitSet> usedCodes = new ArrayList<>();
    for (int part = 0; part < Dictionary.BUILT_IN_PART_COUNT; part++) {
      usedCodes.add(new BitSet());
      IntStream.range(0, dictionary.getPart(part).getTupleCount())
          .filter(isUsed)
          .forEach(usedCodes.getLast()::set);
    }
    return new DictionaryMerger.Source(dictionary, usedCodes);
  }

  private static List<Object> describeParts(Dictionary dictionary) {
    return IntStream.range(0, Dictionary.BUILT_IN_PART_COUNT)
        .<Object>mapToObj(part -> describePart(dictionary, part))
        .toList();
  }

  /** Returns the results of all reads. */
  private static List<Object> describePart(Dictionary dictionary, int part) {
    GroupDictionary group = dictionary.getPart(part);
    List<Object> results = new ArrayList<>();
    for (int tuple = 0; tuple < group.getTupleCount(); tuple++) {
      for (int index = 0; index < TupleLayout.ofPart(part).columnCount(); index++) {
        Column column = group.getColumn(index);
        results.add(column.findValueCode(column.getValue(column.getValueCode(tuple))));
        if (tuple < column.getValueCount()) {
          results.add(column.findTuples(tuple).sorted().boxed().toList());
        }
      }
      results.add(ByteBuffer.wrap(group.getTuple(tuple)));
      results.add(group.getTupleHashes().applyAsLong(tuple));
    }
    return results;
  }

  /** Only the inventory gets more than 500 tuples. Dictionaries of all seeds share some. */
  private static Dictionary createDictionary(long seed, int tupleCount) {
    SplittableRandom numbers = new SplittableRandom(seed);
    Dictionary dictionary = new Dictionary();
    for (int part = 0; part < Dictionary.BUILT_IN_PART_COUNT; part++) {
      TupleLayout layout = TupleLayout.ofPart(part);
      int count = part == INVENTORY_INDEX ? tupleCount : Math.min(500, tupleCount);
      for (int tuple = 0; tuple < count; tuple++) {
        byte[][] values = new byte[layout.columnCount()][];
        Arrays.setAll(
            values,
            index ->
                createValue(layout, numbers.nextInt(index == values.length - 1 ? 2 * count : 3)));
        dictionary.getPart(part).internTuple(layout.encodeTuple(values));
      }
    }
    return dictionary;
  }

  /** Texts are empty, prefixes of each other, of any bytes, and up to the maximum length. */
  private static byte[] createValue(TupleLayout layout, int number) {
    SplittableRandom bytes = new SplittableRandom(number);
    if (layout.valueBytes() == 0 && number % 100 > 1) {
      return ("https://example.com/" + number + "/article".repeat(number % 3))
          .getBytes(StandardCharsets.UTF_8);
    }
    int textLength = number % 100 == 0 ? number % 7 : Dimension.MAX_VALUE_BYTES - number % 9 / 2;
    byte[] value = new byte[layout.valueBytes() > 0 ? layout.valueBytes() : textLength];
    bytes.nextBytes(value);
    return value;
  }
}
