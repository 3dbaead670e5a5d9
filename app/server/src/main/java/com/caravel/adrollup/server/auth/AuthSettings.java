package com.caravel.adrollup.server.auth;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.nimbusds.jose.jwk.JWKSet;
import java.math.BigInteger;
import java.net.URI;
import java.text.ParseException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The keys and revocations in the topology, with which a cut-off site verifies tokens alone. */
public final class AuthSettings {
  public static final Setting<JWKSet> TOKEN_KEYS =
      new Setting<>(
          "token_keys",
          "",
          "Public keys (JWK set) that verify the cluster's own tokens.",
          AuthSettings::parsePublicKeys);
  public static final Setting<Set<String>> REVOKED_TOKENS =
      new Setting<>(
          "revoked_tokens",
          "",
          "Comma-separated ids (jti) of tokens that are refused.",
          AuthSettings::parseList);
  public static final Setting<Set<BigInteger>> REVOKED_CERTIFICATES =
      new Setting<>(
          "revoked_certificates",
          "",
          "Comma-separated hexadecimal serial numbers of node certificates that are refused.",
          text -> parseList(text, serial -> new BigInteger(serial, 16)));
  public static final Setting<Set<BigInteger>> REPLACED_CERTIFICATES =
      new Setting<>(
          "replaced_certificates",
          "",
          "Like revoked_certificates, but the holder can still fetch the topology, and so stops.",
          text -> parseList(text, serial -> new BigInteger(serial, 16)));

  public static final Setting<String> PROVIDER_ISSUER =
      Setting.ofString(
          "identity_provider_issuer",
          "",
          "The iss claim of a trusted identity provider. Empty trusts none.");
  public static final Setting<String> PROVIDER_AUDIENCE =
      Setting.ofString(
          "identity_provider_audience",
          "adrollup",
          "The aud claim that the identity provider's tokens must have.");
  public static final Setting<JWKSet> PROVIDER_KEYS =
      new Setting<>(
          "identity_provider_keys",
          "",
          "Public keys (JWK set, RSA or EC) of the identity provider.",
          AuthSettings::parsePublicKeys);
  public static final Setting<Optional<URI>> PROVIDER_KEYS_URL =
      new Setting<>(
          "identity_provider_keys_url",
          "",
          "HTTPS URL of the identity provider's JWK set (its jwks_uri), which nodes fetch as keys rotate.",
          AuthSettings::parseKeysUrl);
  public static final Setting<Set<String>> PROVIDER_SCOPE_CLAIMS =
      new Setting<>(
          "identity_provider_scope_claims",
          "scope,scp",
          "Comma-separated claims of the identity provider's tokens that list scopes.",
          AuthSettings::parseList);
  public static final Setting<String> PROVIDER_ADVERTISERS_CLAIM =
      Setting.ofString(
          "identity_provider_advertisers_claim",
          "advertisers",
          "The claim of the identity provider's tokens that lists advertisers.");
  public static final Setting<Set<Scope>> PROVIDER_SCOPES =
      new Setting<>(
          "identity_provider_scopes",
          "report",
          "Comma-separated scopes that the identity provider may grant.",
          text -> parseList(text, Scope::parse));

  public static final List<Setting<?>> ALL =
      List.of(
          TOKEN_KEYS,
          REVOKED_TOKENS,
          REVOKED_CERTIFICATES,
          REPLACED_CERTIFICATES,
          PROVIDER_ISSUER,
          PROVIDER_AUDIENCE,
          PROVIDER_KEYS,
          PROVIDER_KEYS_URL,
          PROVIDER_SCOPE_CLAIMS,
          PROVIDER_ADVERTISERS_CLAIM,
          PROVIDER_SCOPES,
          Topology.SIGNATURE);

  private AuthSettings() {}

  /** Returns settings in which the comma-separated listSetting also has elements. */
  public static Settings addElements(
      Settings settings, Setting<?> listSetting, Collection<String> elements) {
    Set<String> merged =
        new TreeSet<>(parseList(settings.asMap().getOrDefault(listSetting.key(), "")));
    merged.addAll(elements);
    return settings.with(listSetting.key(), String.join(",", merged));
  }

  private static JWKSet parsePublicKeys(String text) {
    try {
      JWKSet keys = text.isEmpty() ? new JWKSet() : JWKSet.parse(text);
      if (keys.containsNonPublicKeys()) {
        // Not an IllegalArgumentException, for which the error would repeat the secret value.
        throw ServiceException.invalidRequest(
            "invalid_setting",
            "token_keys and identity_provider_keys must not contain a private or symmetric key");
      }
      return keys;
    } catch (ParseException e) {
      throw new IllegalArgumentException("expected a JWK set: " + e.getMessage(), e);
    }
  }

  private static Optional<URI> parseKeysUrl(String text) {
    if (text.isEmpty()) {
      return Optional.empty();
    }
    URI url = URI.create(text);
    boolean isLoopback = "http".equals(url.getScheme()) && "127.0.0.1".equals(url.getHost());
    if (!isLoopback && (!"https".equals(url.getScheme()) || url.getHost() == null)) {
      throw new IllegalArgumentException("expected an https:// URL, or http://127.0.0.1");
    }
    return Optional.of(url);
  }

  private static Set<String> parseList(String text) {
    return parseList(text, Function.identity());
  }

  /** Parses the comma-separated elements of a setting. */
  public static <T> Set<T> parseList(String text, Function<String, T> elementParser) {
    return Arrays.stream(text.split(","))
        .map(String::strip)
        .filter(element -> !element.isEmpty())
        .map(elementParser)
        .collect(Collectors.toUnmodifiableSet());
  }
}
