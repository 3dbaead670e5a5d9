package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.PlainQuery;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.ResolvedQueryCodec;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The request of an operation on a query's events, with its {@code parameters}. */
public record ShardRequest<P>(ReportQuery query, P parameters) {
  private static final Codec<PlainQuery> PLAIN_CODEC = Codec.ofBinary(PlainQuery.class);
  private static final byte PLAIN_FORM = 0;
  private static final byte JSON_FORM = 1;

  /**
   * Returns a codec of: int32 length of the parameters, the parameters, int8 form of the query, and
   * the query.
   */
  public static <P> Codec<ShardRequest<P>> createCodec(Codec<P> parameterCodec) {
    RequestEncoder<P> requestEncoder = new RequestEncoder<>(parameterCodec);
    return new Codec<>(
        requestEncoder::encodeRequest,
        encoded -> {
          ByteBuffer bytes = encoded.slice();
          int parameterBytes = bytes.getInt();
          P parameters = parameterCodec.decoder().apply(bytes.slice(Integer.BYTES, parameterBytes));
          return new ShardRequest<>(
              decodeQuery(bytes.position(Integer.BYTES + parameterBytes)), parameters);
        });
  }

  private static byte[] encodeQuery(ReportQuery query) {
    ReportQuery bare = query.toBuilder().options(ReportOptions.DEFAULT).build();
    Optional<PlainQuery> plain = PlainQuery.of(bare);
    ByteBuffer encoded =
        plain
            .map(PLAIN_CODEC.encoder())
            .orElseGet(() -> ByteBuffer.wrap(Json.toBytes(ResolvedQueryCodec.encodeQuery(bare))));
    return ByteBuffer.allocate(1 + encoded.remaining())
        .put(plain.isPresent() ? PLAIN_FORM : JSON_FORM)
        .put(encoded)
        .array();
  }

  private static ReportQuery decodeQuery(ByteBuffer bytes) {
    return bytes.get() == PLAIN_FORM
        ? PLAIN_CODEC.decoder().apply(bytes).toQuery()
        : ResolvedQueryCodec.decodeQuery(RequestValue.parseTrustedBody(bytes).node());
  }

  /** Remembers the last request, because a coordinator sends the same one to every shard. */
  private static final class RequestEncoder<P> {
    private final Codec<P> parameterCodec;
    private @Nullable ShardRequest<P> lastRequest;
    private byte[] queryBytes = new byte[0];
    private ByteBuffer requestBytes = ByteBuffer.allocate(0);

    RequestEncoder(Codec<P> parameterCodec) {
      this.parameterCodec = parameterCodec;
    }

    @SuppressWarnings("ReferenceEquality") // Comparing by value would cost as much as encoding.
    synchronized ByteBuffer encodeRequest(ShardRequest<P> request) {
      ShardRequest<P> previous = lastRequest;
      lastRequest = null;
      if (previous == null || request.query() != previous.query()) {
        queryBytes = encodeQuery(request.query());
        previous = null;
      }
      if (previous == null || request.parameters() != previous.parameters()) {
        ByteBuffer parameters = parameterCodec.encoder().apply(request.parameters());
        requestBytes =
            ByteBuffer.allocate(Integer.BYTES + parameters.remaining() + queryBytes.length)
                .putInt(parameters.remaining())
                .put(parameters)
                .put(queryBytes)
                .flip();
      }
      lastRequest = request;
      return requestBytes.duplicate();
    }
  }
}
