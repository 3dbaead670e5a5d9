package com.caravel.adrollup.benchmarks.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** A pool of connections to embedded ClickHouse, through the C API of libchdb. Thread-safe. */
final class Chdb implements Closeable {
  private static final MemoryLayout POINTER = ValueLayout.ADDRESS;
  // The library copies each chunk, and small ones stay in the CPU cache.
  private static final int CHUNK_BYTES = 256 << 10;

  private final SymbolLookup library;
  private final List<String> arguments;
  private final Map<String, MethodHandle> functions = new ConcurrentHashMap<>();
  private final Queue<MemorySegment> idleConnections = new ConcurrentLinkedQueue<>();

  private interface Call {
    String execute(MemorySegment connection, Arena arena) throws IOException;
  }

  /** Opens connectionCount connections now, and more on demand, with command-line arguments. */
  Chdb(Path libraryFile, List<String> arguments, int connectionCount) throws IOException {
    library = SymbolLookup.libraryLookup(libraryFile, Arena.global());
    this.arguments = arguments;
    // The JVM needs its own SIGSEGV handler.
    callFunction("chdb_set_signal_handlers_enabled", null, 0);
    for (int index = 0; index < connectionCount; index++) {
      idleConnections.add(openConnection());
    }
  }

  /** Returns the result of sql with one JSON array on each line. */
  String executeSql(String sql) throws IOException {
    return callWithConnection(
        (connection, arena) ->
            readResult(
                callForPointer(
                    "chdb_query",
                    connection,
                    arena.allocateFrom(sql),
                    arena.allocateFrom("JSONCompactEachRow"))));
  }

  void insertNdjson(String table, byte[] ndjson) throws IOException {
    callWithConnection(
        (connection, arena) -> {
          MemorySegment stream =
              callForPointer(
                  "chdb_stream_insert",
                  connection,
                  arena.allocateFrom("INSERT INTO " + table),
                  arena.allocateFrom("JSONEachRow"));
          try {
            checkError(callForPointer("chdb_stream_insert_error", stream));
            MemorySegment chunk = arena.allocate(CHUNK_BYTES);
            for (int offset = 0; offset < ndjson.length; offset += CHUNK_BYTES) {
              int length = Math.min(CHUNK_BYTES, ndjson.length - offset);
              MemorySegment.copy(ndjson, offset, chunk, ValueLayout.JAVA_BYTE, 0, length);
              callFunction(
                  "chdb_stream_append", ValueLayout.JAVA_INT, stream, chunk, (long) length);
              checkError(callForPointer("chdb_stream_insert_error", stream));
            }
            return readResult(callForPointer("chdb_stream_done", stream));
          } finally {
            callFunction("chdb_destroy_insert_stream", null, stream);
          }
        });
  }

  @Override
  public void close() {
    idleConnections.forEach(handle -> callFunction("chdb_close_conn", null, handle));
    idleConnections.clear();
  }

  private String callWithConnection(Call call) throws IOException {
    MemorySegment idle = idleConnections.poll();
    MemorySegment handle = idle != null ? idle : openConnection();
    try (Arena arena = Arena.ofConfined()) {
      return call.execute(handle.get(ValueLayout.ADDRESS, 0), arena);
    } finally {
      idleConnections.add(handle);
    }
  }

  private synchronized MemorySegment openConnection() throws IOException {
    MemorySegment pointers = Arena.global().allocate(POINTER, arguments.size() + 1L);
    for (int index = 0; index < arguments.size(); index++) {
      pointers.setAtIndex(
          ValueLayout.ADDRESS, index, Arena.global().allocateFrom(arguments.get(index)));
    }
    MemorySegment handle = callForPointer("chdb_connect", arguments.size(), pointers);
    if (handle.address() == 0) {
      throw new IOException("chdb_connect failed with arguments=" + arguments);
    }
    return handle.reinterpret(POINTER.byteSize());
  }

  private String readResult(MemorySegment result) throws IOException {
    try {
      checkError(callForPointer("chdb_result_error", result));
      long length = (Long) callFunction("chdb_result_length", ValueLayout.JAVA_LONG, result);
      return new String(
          callForPointer("chdb_result_buffer", result)
              .reinterpret(length)
              .toArray(ValueLayout.JAVA_BYTE),
          UTF_8);
    } finally {
      callFunction("chdb_destroy_query_result", null, result);
    }
  }

  private static void checkError(MemorySegment message) throws IOException {
    if (message.address() != 0) {
      throw new IOException(message.reinterpret(Integer.MAX_VALUE).getString(0));
    }
  }

  private MemorySegment callForPointer(String name, Object... values) {
    return (MemorySegment) callFunction(name, POINTER, values);
  }

  private Object callFunction(String name, @Nullable MemoryLayout resultLayout, Object... values) {
    MethodHandle function =
        functions.computeIfAbsent(name, _ -> linkFunction(name, resultLayout, values));
    try {
      return function.invokeWithArguments(values);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call " + name, e);
    }
  }

  private MethodHandle linkFunction(
      String name, @Nullable MemoryLayout resultLayout, Object[] values) {
    MemoryLayout[] layouts =
        Arrays.stream(values)
            .map(
                value ->
                    switch (value) {
                      case Integer _ -> ValueLayout.JAVA_INT;
                      case Long _ -> ValueLayout.JAVA_LONG;
                      default -> POINTER;
                    })
            .toArray(MemoryLayout[]::new);
    return Linker.nativeLinker()
        .downcallHandle(
            library.findOrThrow(name),
            resultLayout == null
                ? FunctionDescriptor.ofVoid(layouts)
                : FunctionDescriptor.of(resultLayout, layouts));
  }
}
