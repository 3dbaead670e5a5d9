package com.caravel.adrollup.server.auth;

import com.caravel.adrollup.model.settings.Settings;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jwt.JWTClaimsSet;
import java.text.ParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The claims in which an issuer lists a token's scopes and advertisers. */
record ClaimNames(Set<String> scopeClaims, String advertisersClaim) {
  static final ClaimNames CLUSTER =
      new ClaimNames(Set.of(TokenIssuer.SCOPE_CLAIM), TokenIssuer.ADVERTISERS_CLAIM);

  static ClaimNames ofProvider(Settings settings) {
    return new ClaimNames(
        settings.get(AuthSettings.PROVIDER_SCOPE_CLAIMS),
        settings.get(AuthSettings.PROVIDER_ADVERTISERS_CLAIM));
  }

  /** Returns jti, or uti, which Microsoft Entra issues instead. */
  static @Nullable String findTokenId(JWTClaimsSet claims) throws ParseException {
    return claims.getJWTID() != null ? claims.getJWTID() : claims.getStringClaim("uti");
  }

  Set<Scope> readScopes(JWTClaimsSet claims, Set<Scope> grantableScopes) {
    List<String> names =
        scopeClaims.stream().flatMap(name -> readValues(claims, name).stream()).toList();
    return grantableScopes.stream()
        .filter(scope -> names.contains(scope.toString()))
        .collect(Collectors.toSet());
  }

  Set<Long> readAdvertisers(JWTClaimsSet claims) throws JOSEException {
    List<String> values = readValues(claims, advertisersClaim);
    try {
      return values.stream().map(Long::valueOf).collect(Collectors.toSet());
    } catch (NumberFormatException e) {
      throw new JOSEException(
          "%s=%s is not a list of integers".formatted(advertisersClaim, values), e);
    }
  }

  /** Reads a claim that is an array, one value, or a string of values separated by spaces. */
  private static List<String> readValues(JWTClaimsSet claims, String name) {
    return switch (findClaim(claims.getClaims(), name)) {
      case null -> List.of();
      case List<?> values -> values.stream().map(String::valueOf).toList();
      case Map<?, ?> _ -> List.of();
      case Object value ->
          Arrays.stream(value.toString().split(" ")).filter(part -> !part.isEmpty()).toList();
    };
  }

  /** Returns the claim with exactly that name, or else follows name as a dotted path. */
  private static @Nullable Object findClaim(Map<?, ?> claims, String name) {
    int dotIndex = name.indexOf('.');
    if (claims.containsKey(name) || dotIndex < 0) {
      return claims.get(name);
    }
    return claims.get(name.substring(0, dotIndex)) instanceof Map<?, ?> nested
        ? findClaim(nested, name.substring(dotIndex + 1))
        : null;
  }
}
