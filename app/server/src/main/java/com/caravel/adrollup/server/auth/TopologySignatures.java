package com.caravel.adrollup.server.auth;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Topology;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.ECKey;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.util.Base64;

/**
 * Signs topologies with the operator's key, so that any node may relay one and none can forge one.
 * The setting topology_signature is the Base64 SHA256withECDSA signature of the topology's JSON, in
 * which that setting is empty.
 */
public final class TopologySignatures {
  private static final String ALGORITHM = "SHA256withECDSA";

  private TopologySignatures() {}

  public static Topology signTopology(Topology topology, ECKey privateKey) {
    try {
      Signature signer = Signature.getInstance(ALGORITHM);
      signer.initSign(privateKey.toPrivateKey());
      signer.update(getSignedBytes(topology));
      return topology.withSignature(Base64.getEncoder().encodeToString(signer.sign()));
    } catch (GeneralSecurityException | JOSEException e) {
      throw new IllegalStateException("Cannot sign topology version=" + topology.version(), e);
    }
  }

  /** Throws {@code topology_signature_invalid} unless the owner of publicKey signed topology. */
  public static void verifyTopology(Topology topology, ECKey publicKey) {
    if (!hasValidSignature(topology, publicKey)) {
      throw ServiceException.invalidRequest(
          "topology_signature_invalid",
          "Topology version=%d is not signed by the operator's key id=%s"
              .formatted(topology.version(), publicKey.getKeyID()));
    }
  }

  private static boolean hasValidSignature(Topology topology, ECKey publicKey) {
    try {
      Signature verifier = Signature.getInstance(ALGORITHM);
      verifier.initVerify(publicKey.toPublicKey());
      verifier.update(getSignedBytes(topology));
      return verifier.verify(
          Base64.getDecoder().decode(topology.settings().get(Topology.SIGNATURE)));
    } catch (GeneralSecurityException | JOSEException | IllegalArgumentException e) {
      return false;
    }
  }

  private static byte[] getSignedBytes(Topology topology) {
    return Json.toBytes(topology.withSignature(""));
  }
}
