package com.caravel.adrollup.server.auth;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The verified claims of a token.
 *
 * @param advertisers the advertisers that {@link Scope#REPORT} applies to
 * @param issuedAtMs 0 if the token has no iat claim
 */
public record Principal(
    String subject,
    String tokenId,
    Set<Scope> scopes,
    Set<Long> advertisers,
    long issuedAtMs,
    long expiresAtMs) {
  public Principal {
    scopes = Collections.unmodifiableSet(new TreeSet<>(scopes));
    advertisers = Collections.unmodifiableSet(new TreeSet<>(advertisers));
  }

  public boolean hasScope(Scope requiredScope) {
    for (Scope scope : scopes) {
      if (scope.implies(requiredScope)) {
        return true;
      }
    }
    return false;
  }

  /** Throws {@code insufficient_scope} unless the token has or implies requiredScope. */
  public void checkScope(Scope requiredScope) {
    if (!hasScope(requiredScope)) {
      throw new ServiceException(
          ErrorCategory.FORBIDDEN,
          "insufficient_scope",
          "The request needs scope '%s', but the token has %s".formatted(requiredScope, scopes));
    }
  }

  /** Returns whether the token may read the data of advertiser, or of all advertisers if null. */
  public boolean canReadAdvertiser(@Nullable Long advertiser) {
    return hasScope(Scope.BILLING)
        || (advertiser != null && hasScope(Scope.REPORT) && advertisers.contains(advertiser));
  }

  /** Throws {@code advertiser_forbidden} unless {@link #canReadAdvertiser} holds. */
  public void checkAdvertiser(@Nullable Long advertiser) {
    if (!canReadAdvertiser(advertiser)) {
      throw new ServiceException(
          ErrorCategory.FORBIDDEN,
          "advertiser_forbidden",
          advertiser == null
              ? "Only a token with scope 'billing' or 'admin' may omit advertiser"
              : "The token does not cover advertiser=%d".formatted(advertiser));
    }
  }
}
