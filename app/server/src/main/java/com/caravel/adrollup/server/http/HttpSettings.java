package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.server.auth.AuthSettings;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The cluster settings for browsers, proxies and load balancers. */
public final class HttpSettings {
  static final Setting<Duration> IDLE_TIMEOUT =
      Setting.ofDuration(
          "http_idle_timeout",
          "75s",
          "Time after which an idle HTTP connection is closed. It must exceed a load balancer's keepalive time. Nodes read it at start-up.");
  static final Setting<Set<String>> CORS_ORIGINS =
      new Setting<>(
          "http_cors_origins",
          "",
          "Comma-separated origins, such as https://portal.example.com, whose pages may call the API.",
          text -> AuthSettings.parseList(text, HttpSettings::parseOrigin));
  static final Setting<Set<IpSubnetFilterRule>> TRUSTED_PROXIES =
      new Setting<>(
          "http_trusted_proxies",
          "",
          "Comma-separated IP addresses or CIDR ranges of proxies whose X-Forwarded-For header gives the logs' client_address.",
          text -> AuthSettings.parseList(text, HttpSettings::parseAddressRange));

  public static final List<Setting<?>> ALL = List.of(IDLE_TIMEOUT, CORS_ORIGINS, TRUSTED_PROXIES);

  private HttpSettings() {}

  /** Returns text as a browser writes it: in lower case, without a default port or a path. */
  private static String parseOrigin(String text) {
    String origin = text.toLowerCase(Locale.ROOT).replaceFirst("/$", "");
    if (!origin.matches("https?://([\\w.-]+|\\[[\\da-f:]+])(:\\d+)?")) {
      throw new IllegalArgumentException("expected origins such as https://portal.example.com");
    }
    return origin.replaceFirst(origin.startsWith("https") ? ":443$" : ":80$", "");
  }

  private static IpSubnetFilterRule parseAddressRange(String text) {
    String[] parts = text.split("/", 2);
    InetAddress address = InetAddress.ofLiteral(parts[0]);
    int prefixLength =
        parts.length == 1 ? Byte.SIZE * address.getAddress().length : Integer.parseInt(parts[1]);
    return new IpSubnetFilterRule(address, prefixLength, IpFilterRuleType.ACCEPT);
  }
}
