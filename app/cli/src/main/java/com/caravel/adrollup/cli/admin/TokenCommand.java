package com.caravel.adrollup.cli.admin;

import com.caravel.adrollup.cli.connection.DirectoryOption;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.cli.topology.ChangeExecutor;
import com.caravel.adrollup.cli.topology.ChangeOptions;
import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.server.auth.AuthSettings;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TokenIssuer;
import com.caravel.adrollup.server.setup.TokenKeyRotation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code adrollup token}. */
@Command(
    name = "token",
    description = "Creates and revokes tokens, and rotates the key that signs them.")
public final class TokenCommand {
  @Command(name = "create", description = "Prints a token.")
  void createToken(
      @Mixin DirectoryOption directory,
      @Option(
              names = "--scope",
              required = true,
              split = ",",
              paramLabel = "SCOPE",
              description = "One or more of: ${COMPLETION-CANDIDATES}.")
          List<Scope> scopes,
      @Option(
              names = "--advertiser",
              split = ",",
              paramLabel = "ID",
              description = "An advertiser that scope report covers.")
          @Nullable List<Long> advertisers,
      @Option(
              names = "--ttl",
              defaultValue = "90d",
              paramLabel = "DURATION",
              description = "The time until it expires. Default: ${DEFAULT-VALUE}.")
          Duration lifetime,
      @Option(
              names = "--subject",
              defaultValue = "${sys:user.name}",
              paramLabel = "NAME",
              description = "Its holder, for the audit log. Default: your user name.")
          String subject) {
    if (scopes.contains(Scope.REPORT) && advertisers == null) {
      throw new IllegalArgumentException("--scope report needs at least one --advertiser");
    }
    if (advertisers != null && !scopes.stream().allMatch(Scope.REPORT::equals)) {
      throw new IllegalArgumentException(
          "--advertiser restricts only scope report, but --scope is " + scopes);
    }
    System.out.println(
        directory
            .getDirectory()
            .createTokenIssuer()
            .createToken(
                subject, scopes, Objects.requireNonNullElse(advertisers, List.of()), lifetime));
  }

  @Command(
      name = "revoke",
      description =
          "Makes every node refuse a token. A cut-off site needs 'site push-topology' too.")
  void revokeToken(
      @Mixin ChangeOptions options,
      @Parameters(
              paramLabel = "TOKEN",
              description = "The token, or its token_id from the audit log.")
          String token)
      throws IOException, InterruptedException {
    String tokenId = token.startsWith("eyJ") ? TokenIssuer.readTokenId(token) : token;
    if (!tokenId.matches("[^\\s,]+")) {
      throw new IllegalArgumentException(
          "The token id '%s' is empty, or has a comma or whitespace".formatted(tokenId));
    }
    options
        .createExecutor()
        .executeChange(
            new UpdateSettings(
                settings ->
                    AuthSettings.addElements(
                        settings, AuthSettings.REVOKED_TOKENS, List.of(tokenId))));
  }

  @Command(
      name = "rotate-key",
      description =
          "Signs further tokens with a new key. Existing tokens stay valid until 'retire-keys'.")
  void rotateKey(
      @Mixin ChangeOptions options,
      @Option(
              names = "--force",
              description =
                  "Use the new key although unreachable nodes refuse its tokens until they reconnect.")
          boolean force)
      throws IOException, InterruptedException {
    ChangeExecutor executor = options.createExecutor();
    TokenKeyRotation rotation = new TokenKeyRotation(executor.getDirectory());
    executor.executeChange(new UpdateSettings(rotation.prepareNextKey()));
    ClusterObservation observation = executor.observeCluster();
    if (!force
        && !observation.topology().nodes().stream()
            .map(NodeSpec::name)
            .allMatch(observation::isReachable)) {
      throw new IOException(
          "Some nodes lack the new key, so the previous one still signs. Run this again when they are back, or pass --force");
    }
    rotation.activateNextKey();
    System.out.println(
        "The new key signs from now on. Replace the tokens in use, then run 'adrollup token retire-keys'.");
  }

  @Command(
      name = "retire-keys",
      description = "Makes every node refuse all tokens from before the last 'rotate-key'.")
  void retireKeys(@Mixin ChangeOptions options) throws IOException, InterruptedException {
    ChangeExecutor executor = options.createExecutor();
    executor.executeChange(
        new UpdateSettings(new TokenKeyRotation(executor.getDirectory())::removePreviousKeys));
    Path root = executor.getDirectory().root();
    if (Files.deleteIfExists(root.resolve(ClusterFile.FILE_NAME))) {
      // A local cluster's file held tokens of a retired key. This writes it again, with new ones.
      new LocalCluster(root).startNodes(List.of());
    }
  }
}
