package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * What a client has sent before its session starts.
 *
 * @param settings the session's initial settings
 */
record Login(String user, String token, Map<String, String> settings) {
  private static final int MAJOR_VERSION = 3;
  private static final int CANCEL_REQUEST = 80_877_102;
  private static final int SSL_REQUEST = 80_877_103;
  private static final int GSS_REQUEST = 80_877_104;
  private static final int CLEARTEXT_PASSWORD = 3;

  /** Large enough for a token that lists 2,000 advertisers. */
  private static final int MAX_MESSAGE_BYTES = 64 << 10;

  private static final Pattern OPTION =
      Pattern.compile("\\s*+(?:-c\\s*+|--)([^=\\s]++)=((?:\\\\.|\\S)*+)\\s*+");

  /** Negotiates TLS and reads the credentials. Returns null after a cancel request. */
  static @Nullable Login readLogin(
      MessageChannel channel, MessageWriter writer, SqlConnection.Services services)
      throws IOException {
    SSLContext tls = services.tls();
    ByteBuffer request = readBody(channel);
    int code = request.getInt();
    for (int count = 0; count < 2 && (code == SSL_REQUEST || code == GSS_REQUEST); count++) {
      boolean startsTls = code == SSL_REQUEST && tls != null && !channel.isEncrypted();
      channel.writeBytes(new byte[] {(byte) (startsTls ? 'S' : 'N')}, 1);
      if (startsTls) {
        channel.startTls(Objects.requireNonNull(tls));
      }
      request = readBody(channel);
      code = request.getInt();
    }
    if (code == CANCEL_REQUEST) {
      services
          .connections()
          .cancelStatement(request.remaining() == Long.BYTES ? request.getLong() : 0);
      return null;
    }
    if (code >>> Short.SIZE != MAJOR_VERSION) {
      throw SqlException.unsupported(
          "the protocol version " + (code >>> Short.SIZE), "Use version 3.");
    }
    if (tls != null && !channel.isEncrypted()) {
      throw SqlState.INVALID_AUTHORIZATION_SPECIFICATION.createError(
          "this node requires TLS, which protects the token", "Connect with sslmode=verify-full.");
    }
    Map<String, String> parameters = ClientMessage.decodeStartupParameters(request);
    List<String> extensions =
        parameters.keySet().stream().filter(name -> name.startsWith("_pq_.")).toList();
    if ((short) code != 0 || !extensions.isEmpty()) {
      writer.writeMessage(
          'v',
          Stream.concat(
                  Stream.of(MAJOR_VERSION << Short.SIZE, extensions.size()), extensions.stream())
              .toArray());
    }
    writer.writeMessage('R', CLEARTEXT_PASSWORD);
    writer.flush();
    if (!(ClientMessage.decodeMessage(channel.readBytes(1, () -> {}).get(), readBody(channel))
        instanceof ClientMessage.Password password)) {
      throw SqlState.PROTOCOL_VIOLATION.createError("expected a password message");
    }
    String user = Objects.requireNonNullElse(parameters.remove("user"), "");
    parameters.putAll(parseOptions(Objects.requireNonNullElse(parameters.remove("options"), "")));
    parameters.remove("database");
    extensions.forEach(parameters::remove);
    return new Login(user, password.text(), parameters);
  }

  /** The token is a secret, so it is omitted. */
  @Override
  public String toString() {
    return "Login[user=" + user + "]";
  }

  private static ByteBuffer readBody(MessageChannel channel) throws IOException {
    int length = channel.readBytes(Integer.BYTES, () -> {}).getInt();
    if (length < 2 * Integer.BYTES || length > MAX_MESSAGE_BYTES) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "invalid length %d of a startup or password message".formatted(length));
    }
    return channel.readBytes(length - Integer.BYTES, () -> {});
  }

  /** Parses {@code -c name=value}, in which a backslash escapes a space. */
  private static Map<String, String> parseOptions(String options) {
    Map<String, String> settings = new LinkedHashMap<>();
    Matcher option = OPTION.matcher(options);
    for (int offset = 0; offset < options.length(); offset = option.end()) {
      if (!option.region(offset, options.length()).lookingAt()) {
        throw SqlException.unsupported(
            "the option \"" + options.substring(offset) + "\"", "Use -c name=value.");
      }
      settings.put(option.group(1), option.group(2).replaceAll("\\\\(.)", "$1"));
    }
    return settings;
  }
}
