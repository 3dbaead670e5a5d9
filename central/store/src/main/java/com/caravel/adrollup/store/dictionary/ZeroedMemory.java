package com.caravel.adrollup.store.dictionary;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * Allocates large buffers with calloc, which takes zeroed pages from the operating system at their
 * first access. {@link Arena#allocate} writes every page at once, and as a small page.
 */
@SuppressWarnings("restricted")
final class ZeroedMemory {
  private static final MethodHandle CALLOC =
      findFunction(
          "calloc",
          FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
  private static final MethodHandle FREE =
      findFunction("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

  private ZeroedMemory() {}

  /** Works like arena.allocate(byteCount, alignment). Closing arena frees the memory. */
  static MemorySegment allocateMemory(Arena arena, long byteCount, long alignment) {
    MemorySegment block;
    try {
      block = (MemorySegment) CALLOC.invokeExact(byteCount + alignment, 1L);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call calloc with byteCount=" + byteCount, e);
    }
    if (block.address() == 0) {
      throw new OutOfMemoryError("Cannot allocate native memory with byteCount=" + byteCount);
    }
    return block
        .reinterpret(byteCount + alignment, arena, ZeroedMemory::freeBlock)
        .asSlice(-block.address() & (alignment - 1), byteCount);
  }

  private static void freeBlock(MemorySegment block) {
    try {
      FREE.invokeExact(block);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call free", e);
    }
  }

  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
