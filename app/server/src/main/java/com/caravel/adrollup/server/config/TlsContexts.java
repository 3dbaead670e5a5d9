package com.caravel.adrollup.server.config;

import com.caravel.adrollup.client.CertificateFiles;
import com.caravel.adrollup.transport.netty.NodeTls;
import com.caravel.adrollup.transport.netty.PeerDirectory;
import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Builds TLS contexts from PEM files. */
public final class TlsContexts {
  private static final Pattern PKCS8_KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

  private TlsContexts() {}

  /**
   * Returns the context for mutual TLS between nodes, after checking that peers would accept it.
   */
  public static NodeTls createNodeContext(NodeConfig config) {
    X509TrustManager trustManager =
        ConfigFiles.parseValue(
            "ca_file", config.caFile(), file -> CertificateFiles.readTrustManager(Path.of(file)));
    X509Certificate[] chain =
        ConfigFiles.parseValue(
            "node_tls.certificate_file",
            config.nodeTls().certificateFile(),
            file -> {
              X509Certificate[] certificates = readCertificates(file);
              trustManager.checkClientTrusted(
                  certificates, certificates[0].getPublicKey().getAlgorithm());
              String commonName = PeerDirectory.getNodeName(certificates[0]);
              if (!commonName.equals(config.name())) {
                throw new CertificateException(
                    "its common name is '%s', expected '%s'".formatted(commonName, config.name()));
              }
              return certificates;
            });
    return ConfigFiles.parseValue(
        "node_tls.key_file",
        config.nodeTls().keyFile(),
        file -> new NodeTls(readKeyManagers(file, chain)[0], trustManager));
  }

  /** Returns the context in which the node serves clients, or null for plain HTTP. */
  public static @Nullable SslContext createHttpContext(NodeConfig.@Nullable TlsFiles files) {
    if (files == null) {
      return null;
    }
    X509Certificate[] chain =
        ConfigFiles.parseValue(
            "http_tls.certificate_file", files.certificateFile(), TlsContexts::readCertificates);
    return ConfigFiles.parseValue(
        "http_tls.key_file",
        files.keyFile(),
        file -> createContext(readKeyManagers(file, chain)[0], chain[0]));
  }

  /** Returns the context of {@link #createHttpContext} for blocking sockets, or null for none. */
  public static @Nullable SSLContext createSocketContext(NodeConfig.@Nullable TlsFiles files) {
    return files == null
        ? null
        : ConfigFiles.parseValue(
            "http_tls.key_file",
            files.keyFile(),
            file -> {
              SSLContext context = SSLContext.getInstance("TLS");
              context.init(
                  readKeyManagers(file, readCertificates(files.certificateFile())), null, null);
              return context;
            });
  }

  /** Returns the one or more certificates of a PEM file, in order. */
  public static X509Certificate[] readCertificates(String file)
      throws IOException, CertificateException {
    return CertificateFiles.readCertificates(Path.of(file));
  }

  private static SslContext createContext(KeyManager keyManager, X509Certificate certificate)
      throws IOException {
    // Netty passes only RSA and EC keys to BoringSSL.
    boolean needsJdk = !Set.of("RSA", "EC").contains(certificate.getPublicKey().getAlgorithm());
    return SslContextBuilder.forServer(keyManager)
        .sslProvider(needsJdk ? SslProvider.JDK : SslContext.defaultServerProvider())
        .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
        .applicationProtocolConfig(
            new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                ApplicationProtocolNames.HTTP_2,
                ApplicationProtocolNames.HTTP_1_1))
        .build();
  }

  /** Reads an unencrypted PKCS #8 key of the same algorithm as its certificate's. */
  public static PrivateKey readPrivateKey(String file, X509Certificate certificate)
      throws IOException, GeneralSecurityException {
    Matcher matcher = PKCS8_KEY.matcher(Files.readString(Path.of(file)));
    if (!matcher.find()) {
      throw new InvalidKeyException(
          "expected an unencrypted PKCS #8 key; convert it with 'openssl pkcs8 -topk8 -nocrypt'");
    }
    return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
        .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
  }

  private static KeyManager[] readKeyManagers(String keyFile, X509Certificate[] chain)
      throws IOException, GeneralSecurityException {
    char[] password = new char[0];
    // The store never leaves memory. PKCS #12 would spend start-up time on password derivation.
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    PrivateKey key = readPrivateKey(keyFile, chain[0]);
    checkKeyPair(key, chain[0].getPublicKey());
    store.setKeyEntry("node", key, password, chain);
    KeyManagerFactory factory =
        KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    factory.init(store, password);
    return factory.getKeyManagers();
  }

  private static void checkKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (privateKey.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> privateKey.getAlgorithm();
            });
    signature.initSign(privateKey);
    byte[] signed = signature.sign();
    signature.initVerify(publicKey);
    if (!signature.verify(signed)) {
      throw new InvalidKeyException("the key does not belong to the certificate");
    }
  }
}
