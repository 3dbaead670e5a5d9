package com.caravel.adrollup.transport;

import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JavaType;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes JSON-mapped records by position, which costs a fraction of their JSON. The bytes name no
 * field, so only nodes of one release may exchange them, and they are never stored. Thread-safe.
 *
 * <p>Numbers are big-endian. Every reference starts with a byte that is 0 for null. Then follow a
 * record's components, an enum's ordinal, or the length and elements of a string, list, map or
 * array of longs. A class with a {@link JsonValue} and a {@link JsonCreator} constructor is that
 * value. Any other is the index of one of its public constants, or -1 and the length and bytes of
 * its JSON. No type may contain itself.
 */
public final class BinaryCodec<T> {
  private static final int INITIAL_CAPACITY = 512;

  private static final ClassValue<BinaryCodec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected BinaryCodec<?> computeValue(Class<?> type) {
          return new BinaryCodec<>(type);
        }
      };

  private interface Writer {
    void writeValue(Object value, Output output) throws Throwable;
  }

  private interface Reader {
    Object readValue(ByteBuffer input) throws Throwable;
  }

  private record Format(Writer writer, Reader reader) {
    void writeNullable(@Nullable Object value, Output output) throws Throwable {
      output.reserveBytes(1).put((byte) (value == null ? 0 : 1));
      if (value != null) {
        writer.writeValue(value, output);
      }
    }

    @Nullable Object readNullable(ByteBuffer input) throws Throwable {
      return input.get() == 0 ? null : reader.readValue(input);
    }
  }

  private static final class Output {
    ByteBuffer buffer = ByteBuffer.allocate(INITIAL_CAPACITY);

    ByteBuffer reserveBytes(int byteCount) {
      if (buffer.remaining() < byteCount) {
        buffer = ByteBuffer.allocate(2 * buffer.capacity() + byteCount).put(buffer.flip());
      }
      return buffer;
    }

    void writeInt(int value) {
      reserveBytes(Integer.BYTES).putInt(value);
    }

    void writeBytes(byte[] bytes) {
      reserveBytes(Integer.BYTES + bytes.length).putInt(bytes.length).put(bytes);
    }
  }

  private final Class<T> type;
  private final Format format;

  private BinaryCodec(Class<T> type) {
    this.type = type;
    format = createFormat(Json.MAPPER.constructType(type));
  }

  @SuppressWarnings("unchecked") // CODECS maps each class to its own codec.
  public static <T> BinaryCodec<T> of(Class<T> type) {
    return (BinaryCodec<T>) CODECS.get(type);
  }

  /** Returns a heap buffer that is ready to be read. */
  public ByteBuffer encodeValue(T value) {
    Output output = new Output();
    try {
      format.writer.writeValue(value, output);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalArgumentException("Cannot encode a " + type.getSimpleName(), e);
    }
    return output.buffer.flip();
  }

  /** Decodes the remaining bytes of a heap buffer, without changing its position. */
  public T decodeValue(ByteBuffer bytes) throws IOException {
    ByteBuffer input = bytes.slice();
    try {
      T value = type.cast(format.reader.readValue(input));
      if (input.hasRemaining()) {
        throw new IllegalArgumentException(input.remaining() + " bytes follow the value");
      }
      return value;
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IOException(
          "A %s is malformed at position=%d".formatted(type.getSimpleName(), input.position()), e);
    }
  }

  @SuppressWarnings("EnumOrdinal") // Both ends have the same class.
  private static Format createFormat(JavaType type) {
    Class<?> raw = MethodType.methodType(type.getRawClass()).wrap().returnType();
    if (raw == Long.class) {
      return new Format(
          (value, output) -> output.reserveBytes(Long.BYTES).putLong((Long) value),
          ByteBuffer::getLong);
    } else if (raw == Integer.class) {
      return new Format((value, output) -> output.writeInt((Integer) value), ByteBuffer::getInt);
    } else if (raw == Double.class) {
      return new Format(
          (value, output) -> output.reserveBytes(Double.BYTES).putDouble((Double) value),
          ByteBuffer::getDouble);
    } else if (raw == Boolean.class) {
      return new Format(
          (value, output) -> output.reserveBytes(1).put((byte) ((Boolean) value ? 1 : 0)),
          input -> input.get() != 0);
    } else if (raw == String.class) {
      return new Format(
          (value, output) -> output.writeBytes(((String) value).getBytes(StandardCharsets.UTF_8)),
          input -> new String(readBytes(input), StandardCharsets.UTF_8));
    } else if (raw == long[].class) {
      return new Format(
          (value, output) -> writeLongs((long[]) value, output), BinaryCodec::readLongs);
    } else if (raw.isEnum()) {
      Object[] constants = raw.getEnumConstants();
      return new Format(
          (value, output) -> output.writeInt(((Enum<?>) value).ordinal()),
          input -> constants[input.getInt()]);
    } else if (raw == List.class) {
      return createListFormat(createFormat(type.getContentType()));
    } else if (raw == Map.class) {
      return createMapFormat(createFormat(type.getKeyType()), createFormat(type.getContentType()));
    } else if (raw.isRecord()) {
      return createCompositeFormat(
          findConstructor(
              raw,
              Arrays.stream(raw.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new)),
          Arrays.stream(raw.getRecordComponents()).map(RecordComponent::getAccessor).toList());
    }
    List<Method> accessors =
        Arrays.stream(raw.getDeclaredMethods())
            .filter(method -> method.isAnnotationPresent(JsonValue.class))
            .toList();
    return Arrays.stream(raw.getDeclaredConstructors())
        .filter(
            constructor ->
                constructor.isAnnotationPresent(JsonCreator.class) && accessors.size() == 1)
        .findFirst()
        .map(constructor -> createCompositeFormat(constructor, accessors))
        .orElseGet(() -> createJsonFormat(type));
  }

  private static Format createListFormat(Format element) {
    return new Format(
        (value, output) -> {
          output.writeInt(((List<?>) value).size());
          for (Object item : (List<?>) value) {
            element.writeNullable(item, output);
          }
        },
        input -> {
          int count = readCount(input);
          List<@Nullable Object> list = new ArrayList<>(count);
          while (list.size() < count) {
            list.add(element.readNullable(input));
          }
          return list;
        });
  }

  private static Format createMapFormat(Format key, Format element) {
    return new Format(
        (value, output) -> {
          output.writeInt(((Map<?, ?>) value).size());
          for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
            key.writer.writeValue(entry.getKey(), output);
            element.writeNullable(entry.getValue(), output);
          }
        },
        input -> {
          Map<Object, @Nullable Object> map = new LinkedHashMap<>();
          for (int remaining = readCount(input); remaining > 0; remaining--) {
            map.put(key.reader.readValue(input), element.readNullable(input));
          }
          return map;
        });
  }

  /** The results of {@code accessors} are the arguments of {@code constructor}. */
  private static Format createCompositeFormat(Constructor<?> constructor, List<Method> accessors) {
    Format[] formats = new Format[accessors.size()];
    MethodHandle[] getters = new MethodHandle[formats.length];
    MethodHandle factory;
    try {
      for (int index = 0; index < formats.length; index++) {
        Method accessor = accessors.get(index);
        accessor.setAccessible(true);
        formats[index] = createFormat(Json.MAPPER.constructType(accessor.getGenericReturnType()));
        getters[index] =
            MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
      }
      constructor.setAccessible(true);
      factory =
          MethodHandles.lookup()
              .unreflectConstructor(constructor)
              .asSpreader(Object[].class, formats.length)
              .asType(MethodType.methodType(Object.class, Object[].class));
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException("Cannot access " + constructor, e);
    }
    return new Format(
        (value, output) -> {
          for (int index = 0; index < formats.length; index++) {
            formats[index].writeNullable((Object) getters[index].invokeExact(value), output);
          }
        },
        input -> {
          @Nullable Object[] arguments = new Object[formats.length];
          for (int index = 0; index < formats.length; index++) {
            arguments[index] = formats[index].readNullable(input);
          }
          return (Object) factory.invokeExact(arguments);
        });
  }

  private static Format createJsonFormat(JavaType type) {
    List<Object> constants =
        Arrays.stream(type.getRawClass().getFields())
            .filter(
                field ->
                    Modifier.isStatic(field.getModifiers())
                        && field.getType() == type.getRawClass())
            .sorted(Comparator.comparing(Field::getName))
            .map(BinaryCodec::readConstant)
            .toList();
    return new Format(
        (value, output) -> {
          int index = constants.indexOf(value);
          output.writeInt(index);
          if (index < 0) {
            output.writeBytes(Json.toBytes(value));
          }
        },
        input -> {
          int index = input.getInt();
          return index >= 0 ? constants.get(index) : Json.MAPPER.readValue(readBytes(input), type);
        });
  }

  private static Constructor<?> findConstructor(Class<?> type, Class<?>[] parameterTypes) {
    try {
      return type.getDeclaredConstructor(parameterTypes);
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type + " has no canonical constructor", e);
    }
  }

  private static Object readConstant(Field field) {
    try {
      return field.get(null);
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException("Cannot access " + field, e);
    }
  }

  private static void writeLongs(long[] values, Output output) {
    output.writeInt(values.length);
    ByteBuffer buffer = output.reserveBytes(Long.BYTES * values.length);
    for (long value : values) {
      buffer.putLong(value);
    }
  }

  private static long[] readLongs(ByteBuffer input) {
    long[] values = new long[readCount(input)];
    for (int index = 0; index < values.length; index++) {
      values[index] = input.getLong();
    }
    return values;
  }

  private static byte[] readBytes(ByteBuffer input) {
    byte[] bytes = new byte[readCount(input)];
    input.get(bytes);
    return bytes;
  }

  /** Every element takes a byte, so a count that passes this check is safe to allocate. */
  private static int readCount(ByteBuffer input) {
    int count = input.getInt();
    return Objects.checkIndex(count, input.remaining() + 1);
  }
}
