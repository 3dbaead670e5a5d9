package com.caravel.adrollup.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Reads files of PEM certificates. */
public final class CertificateFiles {
  private CertificateFiles() {}

  /** Returns the one or more certificates of file, in order. */
  public static X509Certificate[] readCertificates(Path file)
      throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(file)) {
      X509Certificate[] certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toArray(X509Certificate[]::new);
      if (certificates.length == 0) {
        throw new CertificateException("the file contains no certificate");
      }
      return certificates;
    }
  }

  /** Returns a trust manager that accepts only the authorities in trustFile. */
  public static X509TrustManager readTrustManager(Path trustFile)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    for (X509Certificate certificate : readCertificates(trustFile)) {
      store.setCertificateEntry("ca-" + store.size(), certificate);
    }
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  /** Returns a context for a client that trusts only the authorities in trustFile. */
  public static SSLContext createClientContext(Path trustFile) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {readTrustManager(trustFile)}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "The trust file " + trustFile + " does not hold PEM certificates: " + e.getMessage(), e);
    }
  }
}
