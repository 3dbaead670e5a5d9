package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TokenIssuer;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The connection to a site, for commands whose other connection options name the central nodes. */
public final class SiteOptions {
  @Option(
      names = "--site-url",
      split = ",",
      paramLabel = "URL",
      description =
          "Site nodes that take the events; --url and --token then name the central nodes. Not needed with --data-dir.")
  private List<URI> siteUrls = new ArrayList<>();

  @Option(
      names = "--site-token",
      paramLabel = "TOKEN",
      defaultValue = "${env:ADROLLUP_SITE_TOKEN}",
      description = "A backfill token for the site nodes. Default: $ADROLLUP_SITE_TOKEN.")
  private @Nullable String siteToken;

  public boolean hasSiteUrls() {
    return !siteUrls.isEmpty();
  }

  public ConnectionConfig createConfig(ConnectionOptions connection) throws IOException {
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
