package com.caravel.adrollup.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.Charset;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The system's messages for EIO, EBADMSG and EUCLEAN. Java does not expose an error's number. */
final class MediaFailureMessages {
  private static final Logger LOGGER = LoggerFactory.getLogger(MediaFailureMessages.class);
  private static final Map<Integer, String> ENGLISH_MESSAGES_BY_LINUX_ERRNO =
      Map.of(5, "Input/output error", 74, "Bad message", 117, "Structure needs cleaning");
  private static final Set<String> MESSAGES = listMessages();

  private MediaFailureMessages() {}

  static boolean containsMessage(String message) {
    return MESSAGES.contains(message);
  }

  private static Set<String> listMessages() {
    Set<String> messages = new HashSet<>(ENGLISH_MESSAGES_BY_LINUX_ERRNO.values());
    if (System.getProperty("os.name").equals("Linux")) {
      try {
        for (int errno : ENGLISH_MESSAGES_BY_LINUX_ERRNO.keySet()) {
          messages.add(readTranslatedMessage(errno));
        }
      } catch (Throwable e) {
        LOGGER.warn("Cannot call strerror; only English messages count as I/O errors", e);
      }
    }
    return messages;
  }

  /** Calls strerror and decodes its result, as the JDK does for a FileSystemException. */
  private static String readTranslatedMessage(int errno) throws Throwable {
    Linker linker = Linker.nativeLinker();
    MemorySegment message =
        (MemorySegment)
            linker
                .downcallHandle(
                    linker.defaultLookup().findOrThrow("strerror"),
                    FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT))
                .invokeExact(errno);
    // getString supports only the standard charsets.
    byte[] bytes =
        message.reinterpret(Long.MAX_VALUE).getString(0, ISO_8859_1).getBytes(ISO_8859_1);
    return new String(bytes, Charset.forName(System.getProperty("native.encoding")));
  }
}
