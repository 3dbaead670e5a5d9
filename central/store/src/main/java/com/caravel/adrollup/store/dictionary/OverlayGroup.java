package com.caravel.adrollup.store.dictionary;

import java.util.function.IntToLongFunction;

/** One part of {@link Dictionary#createOverlay}. Not thread-safe. */
final class OverlayGroup extends GroupDictionary {
  private final GroupDictionary base;

  /** The tuples that have been interned, including those that base has. */
  private final AppendableGroup interned;

  private final ExtendedCodes codes;

  OverlayGroup(GroupDictionary base, AppendableGroup interned) {
    this.base = base;
    this.interned = interned;
    codes = new ExtendedCodes(base.getTupleCount());
    if (interned.getTupleCount() > 0) {
      // It is the default of a declared group.
      codes.appendCode(0);
    }
  }

  @Override
  public int getTupleCount() {
    return codes.getCodeCount();
  }

  @Override
  public byte[] getTuple(int tupleCode) {
    return codes.isInBase(tupleCode)
        ? base.getTuple(tupleCode)
        : interned.getTuple(codes.getLiveCode(tupleCode));
  }

  @Override
  public IntToLongFunction getTupleHashes() {
    IntToLongFunction baseHashes = base.getTupleHashes();
    IntToLongFunction internedHashes = interned.getTupleHashes();
    return code ->
        codes.isInBase(code)
            ? baseHashes.applyAsLong(code)
            : internedHashes.applyAsLong(codes.getLiveCode(code));
  }

  @Override
  public int internTuple(byte[] tuple) {
    int code = interned.internTuple(tuple);
    if (code == codes.getLiveCodeCount()) {
      int baseCode = base.findTuple(tuple);
      // An appendable base may have gained the tuple since this overlay was created.
      codes.appendCode(codes.isInBase(baseCode) ? baseCode : -1);
    }
    return codes.mapCode(code);
  }

  @Override
  int findTuple(byte[] tuple) {
    throw new UnsupportedOperationException("An overlay cannot be the base of another");
  }

  @Override
  Column getColumn(int columnIndex) {
    throw new UnsupportedOperationException("An overlay has no value codes");
  }
}
