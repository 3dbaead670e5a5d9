package com.caravel.adrollup.cli.admin;

import com.caravel.adrollup.server.auth.Scope;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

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
}
