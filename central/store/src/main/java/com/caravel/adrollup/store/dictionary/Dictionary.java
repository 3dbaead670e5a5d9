package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.StoreDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The implementation of {@link StoreDictionary} that files refer to. A dictionary is either
 * <i>appendable</i>, and in direct memory, or <i>immutable</i>, and a mapped file. In a declared
 * group's part, the default has tuple code 0 and value code 0. Thread-safe.
 */
public final class Dictionary implements StoreDictionary {
  /** The parts of every dictionary: one for each built-in group, and then one for reasons. */
  static final int BUILT_IN_PART_COUNT = DimensionGroup.COUNT + 1;

  /** The parts of declared groups follow, up to the last one that has a value. */
  public static final int MAX_PART_COUNT = DimensionGroup.MAX_COUNT + 1;

  public static final int REASON_PART = DimensionGroup.COUNT;

  /** Bounds the time for which {@link #createSuccessor} blocks the event loop. */
  private static final int MAX_INHERITED_ADVERTISERS = 1 << 14;

  /** Stands for every declared part that a dictionary lacks. No tuple is added to it. */
  private static final AppendableGroup DEFAULT_PART =
      new AppendableGroup(BUILT_IN_PART_COUNT, NativeMemory.createCollected());

  private final AtomicInteger referenceCount = new AtomicInteger();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private volatile List<? extends GroupDictionary> parts;
  private volatile NativeMemory memory;
  private volatile @Nullable MappedDictionary mapped;
  private @Nullable Dictionary base;

  /** Creates an empty, appendable dictionary. */
  public Dictionary() {
    this(NativeMemory.createExplicit());
  }

  private Dictionary(NativeMemory memory) {
    this(createParts(memory), memory);
  }

  Dictionary(List<? extends GroupDictionary> parts, NativeMemory memory) {
    this.parts = parts;
    this.memory = memory;
  }

  /** Creates an immutable dictionary, which takes over the reference to the file of mapped. */
  Dictionary(MappedDictionary mapped) {
    this(mapped.parts(), NativeMemory.createCollected());
    this.mapped = mapped;
  }

  /**
   * Returns a temporary dictionary for one thread, in which the present tuples and reasons keep
   * their codes, and to which others can be added. It has no value codes.
   */
  public Dictionary createOverlay() {
    NativeMemory overlayMemory = NativeMemory.createCollected();
    List<AppendableGroup> interned = createParts(overlayMemory);
    Dictionary overlay =
        new Dictionary(
            IntStream.range(0, BUILT_IN_PART_COUNT)
                .mapToObj(index -> new OverlayGroup(getPart(index), interned.get(index)))
                .toList(),
            overlayMemory);
    overlay.base = this;
    overlay.addParts(getPartCount());
    return overlay;
  }

  /**
   * Returns an appendable dictionary in which the first advertisers keep their value codes, through
   * one ad tuple each. Segments of both then have their sections in one order, so a read of all
   * advertisers loads each block once.
   */
  public Dictionary createSuccessor() {
    Dictionary successor = new Dictionary();
    GroupDictionary ads = successor.requireGroup(DimensionGroup.AD);
    int advertiserCount = Math.min(getValueCount(Dimension.ADVERTISER), MAX_INHERITED_ADVERTISERS);
    for (int code = 0; code < advertiserCount; code++) {
      int tupleCode = findTuples(Dimension.ADVERTISER, code).findFirst().orElseThrow();
      var _ = ads.internTuple(getGroup(DimensionGroup.AD).getTuple(tupleCode));
    }
    return successor;
  }

  /** Returns whether this is other, or an overlay of it. */
  public boolean keepsCodesOf(Dictionary other) {
    return this == other || base == other;
  }

  static List<AppendableGroup> createParts(NativeMemory memory) {
    return IntStream.range(0, BUILT_IN_PART_COUNT)
        .mapToObj(index -> new AppendableGroup(index, memory))
        .toList();
  }

  public static int getPartIndex(DimensionGroup group) {
    return group.isDeclared() ? group.getIndex() + 1 : group.getIndex();
  }

  /** Returns an empty set of tuple codes for each possible part. */
  public static List<BitSet> createCodeSets() {
    return Stream.generate(BitSet::new).limit(MAX_PART_COUNT).toList();
  }

  /** Returns the codes of one part of codeSets, with 0 if the part is a declared group's. */
  static BitSet includeDefault(List<BitSet> codeSets, int partIndex) {
    if (partIndex < BUILT_IN_PART_COUNT) {
      return codeSets.get(partIndex);
    }
    BitSet codes = (BitSet) codeSets.get(partIndex).clone();
    codes.set(0);
    return codes;
  }

  int getPartCount() {
    return parts.size();
  }

  GroupDictionary getPart(int partIndex) {
    List<? extends GroupDictionary> present = parts;
    return partIndex < present.size() ? present.get(partIndex) : DEFAULT_PART;
  }

  /** Returns a part to which tuples may be added, and creates it if necessary. */
  GroupDictionary requirePart(int partIndex) {
    if (partIndex >= parts.size()) {
      addParts(partIndex + 1);
    }
    return parts.get(partIndex);
  }

  private synchronized void addParts(int partCount) {
    if (parts.size() < partCount && !isAppendable()) {
      throw new IllegalStateException("The dictionary is immutable");
    }
    List<GroupDictionary> extended = new ArrayList<>(parts);
    while (extended.size() < partCount) {
      AppendableGroup added = new AppendableGroup(extended.size(), memory);
      extended.add(base == null ? added : new OverlayGroup(base.getPart(extended.size()), added));
    }
    parts = List.copyOf(extended);
  }

  /** Returns the most tuples that one part has. */
  public int getMaxTupleCount() {
    return parts.stream().mapToInt(GroupDictionary::getTupleCount).max().orElseThrow();
  }

  /** Only for an immutable dictionary. */
  MappedDictionary getMapped() {
    return Objects.requireNonNull(mapped, "The dictionary is appendable");
  }

  /**
   * Returns the part whose tuples are reasons in UTF-8. A reason's code is its tuple code plus 1.
   */
  public GroupDictionary getReasons() {
    return getPart(REASON_PART);
  }

  /** Returns the code of reason, which is 0 for the empty string. */
  public int internReason(String reason) {
    return reason.isEmpty()
        ? 0
        : getReasons().internTuple(reason.getBytes(StandardCharsets.UTF_8)) + 1;
  }

  public String getReason(int reasonCode) {
    return reasonCode == 0
        ? ""
        : new String(getReasons().getTuple(reasonCode - 1), StandardCharsets.UTF_8);
  }

  /** Returns the part of group, for reading. */
  public GroupDictionary getGroup(DimensionGroup group) {
    return getPart(getPartIndex(group));
  }

  /** Returns whether a declared group has a value besides its default and a placeholder. */
  public boolean hasDeclaredValues(DimensionGroup group) {
    Column column = getGroup(group).getColumn(0);
    return column.getValueCount() > 2
        || (column.getValueCount() == 2
            && column.findValueCode(DictionaryCopier.createPlaceholder()) < 0);
  }

  /** Returns the part of group, for adding tuples. */
  public GroupDictionary requireGroup(DimensionGroup group) {
    return requirePart(getPartIndex(group));
  }

  /** Returns the direct memory in use, which is 0 for an immutable dictionary. */
  public long getMemoryBytes() {
    return memory.getByteCount();
  }

  /** Returns false if the dictionary is immutable, or compressed in memory. */
  public boolean isAppendable() {
    return !(parts.getFirst() instanceof MappedGroup);
  }

  public boolean isImmutable() {
    return mapped != null;
  }

  /** Returns whether tuple codes and value codes follow the order of values. */
  public boolean isOrdered() {
    return isImmutable() && getMapped().isOrdered();
  }

  /**
   * Returns the function from a value code to its position in the order of the values, or null if
   * the dictionary is not immutable.
   */
  public @Nullable CodeMapping findValueRanks(Dimension dimension) {
    return getColumn(dimension) instanceof MappedColumn column ? column.ranksByCode : null;
  }

  /**
   * Moves the dictionary to a new, durable file, unless it is immutable already. All codes keep
   * their meaning, and readers may go on meanwhile, but no tuple may be added any more. Blocks.
   */
  public synchronized void makeImmutable(StoreDirectory directory, ParallelTasks tasks)
      throws IOException {
    if (mapped == null) {
      MappedDictionary copy = new DictionaryCopier(directory, tasks).copyDictionary(this);
      replaceParts(copy.parts(), NativeMemory.createCollected());
      mapped = copy;
    }
  }

  /**
   * Compresses a dictionary that no longer grows within direct memory, as a substitute for {@link
   * #makeImmutable} on a full disk. Blocks.
   */
  synchronized void compressInMemory(StoreDirectory directory, ParallelTasks tasks)
      throws IOException {
    NativeMemory newMemory = NativeMemory.createCollected();
    replaceParts(
        new DictionaryCopier(directory, tasks).copyToMemory(this, new NativeBuffer(newMemory)),
        newMemory);
  }

  private void replaceParts(List<MappedGroup> newParts, NativeMemory newMemory) {
    for (int index = 0; index < parts.size(); index++) {
      if (parts.get(index) instanceof AppendableGroup group) {
        group.setSuccessor(newParts.get(index));
      }
    }
    parts = newParts;
    memory.freeAll();
    memory = newMemory;
  }

  /**
   * Reads all of an immutable dictionary, and throws unless its values and any ordered tuples
   * ascend, and its hashes and indexes agree with them. Blocks.
   */
  public void verifyIndexes(ParallelTasks tasks) throws IOException {
    getMapped().verifyIndexes(tasks);
  }

  /**
   * Keeps the dictionary readable, also after it has become immutable. A new one has no reference.
   */
  public void retain() {
    referenceCount.incrementAndGet();
  }

  /** Drops a reference. The last one unmaps an immutable dictionary. */
  public void release() {
    if (referenceCount.decrementAndGet() == 0 && isImmutable() && !isClosed.getAndSet(true)) {
      getMapped().file().release();
    }
  }

  @Override
  public int getTupleCount(DimensionGroup group) {
    return getGroup(group).getTupleCount();
  }

  @Override
  public int getValueCount(Dimension dimension) {
    return getColumn(dimension).getValueCount();
  }

  @Override
  public int getValueCode(Dimension dimension, int tupleCode) {
    return getColumn(dimension).getValueCode(tupleCode);
  }

  @Override
  public void projectCodes(Dimension dimension, int[] tupleCodes, int count, int[] valueCodes) {
    getColumn(dimension).projectCodes(tupleCodes, count, valueCodes);
  }

  @Override
  public int findValueCode(Dimension dimension, long value) {
    return getColumn(dimension)
        .findValueCode(
            dimension.isDeclared() ? Tuples.encodeDeclaredLong(value) : Column.encodeLong(value));
  }

  @Override
  public int findValueCode(Dimension dimension, String value) {
    return getColumn(dimension).findValueCode(value.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public IntStream findTuples(Dimension dimension, int valueCode) {
    return getColumn(dimension).findTuples(valueCode);
  }

  @Override
  public int getOrderedValueCount(Dimension dimension) {
    return isOrdered() ? getValueCount(dimension) : 0;
  }

  @Override
  public long getLong(Dimension dimension, int valueCode) {
    byte[] value = getColumn(dimension).getValue(valueCode);
    return dimension.isDeclared()
        ? Tuples.readDeclaredLong(value, 0, value.length)
        : Tuples.readLong(value, 0, 0);
  }

  @Override
  public byte[] getUtf8(Dimension dimension, int valueCode) {
    return getColumn(dimension).getValue(valueCode);
  }

  @Override
  public int prefetchValues(Dimension dimension, int[] valueCodes, int count) {
    return getColumn(dimension).prefetchValues(valueCodes, count);
  }

  @Override
  public long hashDeclaredValue(Dimension dimension, int tupleCode) {
    return getGroup(dimension.getGroup()).getTupleHashes().applyAsLong(tupleCode);
  }

  private Column getColumn(Dimension dimension) {
    return getGroup(dimension.getGroup()).getColumn(dimension.getIndexInGroup());
  }
}
