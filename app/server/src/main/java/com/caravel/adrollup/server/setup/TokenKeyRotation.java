package com.caravel.adrollup.server.setup;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.server.auth.AuthSettings;
import com.caravel.adrollup.transport.system.LocalDisk;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Replaces the key that signs tokens, in steps that can each be repeated: nodes learn the next key,
 * then it starts to sign, and later they forget the previous ones.
 */
public record TokenKeyRotation(ClusterDirectory directory) {
  /** Creates the next key unless it exists, and returns the change with which nodes trust it. */
  public UnaryOperator<Settings> prepareNextKey() throws IOException {
    Path file = getNextKeyFile();
    JWK nextKey =
        (Files.exists(file) ? ClusterDirectory.readKey(file) : ClusterDirectory.createKey(file))
            .toPublicJWK();
    return settings -> {
      JWKSet trustedKeys = settings.get(AuthSettings.TOKEN_KEYS);
      return trustedKeys.getKeyByKeyId(nextKey.getKeyID()) != null
          ? settings
          : replaceKeys(
              settings, Stream.concat(trustedKeys.getKeys().stream(), Stream.of(nextKey)));
    };
  }

  /** Signs further tokens with the next key, and destroys the previous private key. */
  public void activateNextKey() throws IOException {
    Files.move(getNextKeyFile(), directory.getTokenKeyFile(), StandardCopyOption.ATOMIC_MOVE);
    new LocalDisk(getNextKeyFile().resolveSibling(".")).syncDirectory("");
  }

  /** Returns settings in which no previous key is trusted. */
  public Settings removePreviousKeys(Settings settings) {
    return replaceKeys(
        settings,
        Stream.of(directory.getTokenKeyFile(), getNextKeyFile())
            .filter(Files::exists)
            .map(file -> ClusterDirectory.readKey(file).toPublicJWK()));
  }

  private Path getNextKeyFile() {
    return directory.getTokenKeyFile().resolveSibling("token-next.jwk");
  }

  private static Settings replaceKeys(Settings settings, Stream<JWK> keys) {
    return settings.with(AuthSettings.TOKEN_KEYS.key(), new JWKSet(keys.toList()).toString());
  }
}
