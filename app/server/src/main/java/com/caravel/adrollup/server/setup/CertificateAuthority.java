package com.caravel.adrollup.server.setup;

import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.server.config.ConfigFiles;
import com.caravel.adrollup.server.config.TlsContexts;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Locale;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** The cluster's own authority, which issues P-256 certificates to its nodes. */
record CertificateAuthority(Path certificateFile, Path keyFile) {
  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(3650);

  /** The longest lifetime that Apple's clients accept from a private authority is 825 days. */
  private static final Duration NODE_LIFETIME = Duration.ofDays(820);

  /** Certificates are backdated, so that a node with a slow clock accepts a new one. */
  private static final Duration BACKDATING = Duration.ofDays(3);

  /** Writes a new key and self-signed certificate. */
  void createRoot(String clusterId) throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    X500Principal subject = new X500Principal("CN=adrollup CA " + clusterId);
    X509v3CertificateBuilder builder =
        createBuilder(subject, subject, keys.getPublic(), AUTHORITY_LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(
                Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
    writePem(keyFile, "PRIVATE KEY", keys.getPrivate().getEncoded());
    writeCertificate(certificateFile, builder, keys.getPrivate());
  }

  /**
   * Writes a new key for node, and a certificate for its name, its role and the host of its URL.
   */
  void issueCertificate(NodeSpec node, Path nodeCertificateFile, Path nodeKeyFile)
      throws IOException, GeneralSecurityException {
    X509Certificate root = TlsContexts.readCertificates(certificateFile.toString())[0];
    KeyPair keys = generateKeyPair();
    X509v3CertificateBuilder builder =
        createBuilder(
                root.getSubjectX500Principal(),
                new X500Principal("CN=" + node.name()),
                keys.getPublic(),
                NODE_LIFETIME)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(root.getPublicKey()))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(
                    new KeyPurposeId[] {
                      KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }))
            .addExtension(Extension.subjectAlternativeName, false, getAlternativeNames(node));
    PrivateKey rootKey = TlsContexts.readPrivateKey(keyFile.toString(), root);
    writePem(nodeKeyFile, "PRIVATE KEY", keys.getPrivate().getEncoded());
    writeCertificate(nodeCertificateFile, builder, rootKey);
  }

  private static GeneralNames getAlternativeNames(NodeSpec node) {
    String host = URI.create(node.url()).getHost().replaceAll("[\\[\\]]", "");
    Stream<String> names =
        host.equals("127.0.0.1") ? Stream.of(host, "localhost") : Stream.of(host);
    // nginx verifies one name for all servers of an upstream.
    String roleName = node.role().name().toLowerCase(Locale.ROOT) + ".adrollup.internal";
    return new GeneralNames(
        Stream.concat(names, Stream.of(roleName))
            .map(
                name ->
                    new GeneralName(
                        IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName,
                        name))
            .toArray(GeneralName[]::new));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey publicKey, Duration lifetime)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    BigInteger serialNumber = new BigInteger(127, new SecureRandom());
    return new JcaX509v3CertificateBuilder(
            issuer,
            serialNumber,
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(lifetime)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static void writeCertificate(
      Path file, X509v3CertificateBuilder builder, PrivateKey signingKey)
      throws IOException, GeneralSecurityException {
    try {
      writePem(
          file,
          "CERTIFICATE",
          builder
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey))
              .getEncoded());
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException("Cannot sign the certificate " + file, e);
    }
  }

  private static void writePem(Path file, String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    ConfigFiles.writeText(file, text.toString());
  }
}
