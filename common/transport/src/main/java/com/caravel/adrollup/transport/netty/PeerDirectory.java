package com.caravel.adrollup.transport.netty;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import org.jspecify.annotations.Nullable;

/** What the network knows about other nodes. Answers may change at any time. Thread-safe. */
public interface PeerDirectory {
  /** Returns the {@code host:port} of nodeName, or null if it is unknown. */
  @Nullable String findAddress(String nodeName);

  /** Returns whether a certificate of a trusted authority must be refused. */
  boolean isRevoked(X509Certificate certificate);

  /** Returns whether certificate is that of a replaced machine, and so identifies no node. */
  default boolean isReplaced(X509Certificate certificate) {
    return false;
  }

  /** Returns the node that certificate identifies, which is its subject's one common name. */
  static String getNodeName(X509Certificate certificate) throws CertificateException {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      List<String> commonNames =
          new LdapName(subject)
              .getRdns().stream()
                  .filter(part -> part.getType().equals("CN"))
                  .map(part -> part.getValue().toString())
                  .toList();
      if (commonNames.size() != 1) {
        throw new CertificateException(
            "subject=%s does not have exactly one common name".formatted(subject));
      }
      return commonNames.getFirst();
    } catch (InvalidNameException e) {
      throw new CertificateException("Cannot parse subject=" + subject, e);
    }
  }
}
