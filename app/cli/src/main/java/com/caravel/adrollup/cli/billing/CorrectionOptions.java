package com.caravel.adrollup.cli.billing;

import com.caravel.adrollup.cli.ConnectionOptions;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.client.EventProducer;
import com.caravel.adrollup.client.ProducerOptions;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TokenIssuer;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that all {@code correct} commands have. */
final class CorrectionOptions {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--site-url",
      split = ",",
      paramLabel = "URL",
      description = "Site nodes that take the corrections. Not needed with --data-dir.")
  private List<URI> siteUrls = new ArrayList<>();

  @Option(
      names = "--site-token",
      paramLabel = "TOKEN",
      defaultValue = "${env:ADROLLUP_SITE_TOKEN}",
      description = "A backfill token for the site nodes. Default: $ADROLLUP_SITE_TOKEN.")
  private @Nullable String siteToken;

  @Option(names = "--dry-run", description = "Show the amounts, and change nothing.")
  private boolean dryRun;

  Corrector createCorrector() throws IOException {
    ConnectionConfig central = connection.createConfig(NodeRole.CENTRAL, Scope.ADMIN);
    return new Corrector(
        new ApiClient(central, TIMEOUT, TIMEOUT),
        dryRun ? null : new EventProducer(createSiteConfig(), ProducerOptions.forBulkTransfer()));
  }

  private ConnectionConfig createSiteConfig() throws IOException {
    if (siteUrls.isEmpty() && connection.getDataDirectory() == null) {
      throw new IllegalArgumentException(
          "Corrections are sent to a site: pass --data-dir, or --site-url and --site-token");
    }
    ConnectionConfig site = connection.createConfig(NodeRole.SITE, Scope.BACKFILL);
    if (siteToken != null) {
      site = ConnectionConfig.of(site.urls(), siteToken).withTrustFile(site.trustFile());
    }
    if (TokenIssuer.mayReadReports(site.tokenSupplier().get())) {
      throw new IllegalArgumentException(
          "Site nodes must not receive a token that reads reports; pass --site-token with the scope backfill alone");
    }
    return siteUrls.isEmpty() ? site : site.withUrls(siteUrls);
  }
}
