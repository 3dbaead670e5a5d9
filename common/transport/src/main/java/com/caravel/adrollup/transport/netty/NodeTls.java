package com.caravel.adrollup.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;

/**
 * Mutual TLS 1.3 for both ends of a node's connections. Netty uses BoringSSL on the platforms for
 * which it is bundled; unlike the JDK's ciphers, that is fast before any code is compiled.
 */
public final class NodeTls {
  private final SslContext clientContext;
  private final SslContext serverContext;

  /** Takes this node's key, and a trustManager of the cluster's authority. */
  public NodeTls(KeyManager keyManager, TrustManager trustManager) throws SSLException {
    clientContext =
        buildContext(SslContextBuilder.forClient().keyManager(keyManager), trustManager);
    serverContext =
        buildContext(
            SslContextBuilder.forServer(keyManager).clientAuth(ClientAuth.REQUIRE), trustManager);
  }

  SslHandler createHandler(boolean isClient, ByteBufAllocator allocator) {
    return (isClient ? clientContext : serverContext).newHandler(allocator);
  }

  private static SslContext buildContext(SslContextBuilder builder, TrustManager trustManager)
      throws SSLException {
    return builder
        .trustManager(trustManager)
        .protocols("TLSv1.3")
        // A peer is identified by its certificate's common name, which each connection checks.
        .endpointIdentificationAlgorithm(null)
        .build();
  }
}
