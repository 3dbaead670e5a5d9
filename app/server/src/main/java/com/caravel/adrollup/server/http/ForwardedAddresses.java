package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.settings.Settings;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Replaces a trusted proxy's address with that of the client for which it forwards a request. */
final class ForwardedAddresses {
  private static final Pattern ADDRESS_WITH_PORT = Pattern.compile("^([^:]+|\\[.*]):\\d+$");

  private ForwardedAddresses() {}

  /** Each proxy appends its peer, so an entry counts only if all later ones are trusted proxies. */
  static InetAddress findClientAddress(HttpStream stream, Settings settings) {
    Set<IpSubnetFilterRule> proxies = settings.get(HttpSettings.TRUSTED_PROXIES);
    InetAddress address = stream.getConnection().getPeerAddress();
    if (proxies.isEmpty()) {
      return address;
    }
    String entries = String.join(",", stream.getHeaderValues("x-forwarded-for"));
    for (String entry : List.of(entries.split(",", -1)).reversed()) {
      InetSocketAddress peer = new InetSocketAddress(address, 0);
      if (proxies.stream().noneMatch(proxy -> proxy.matches(peer))) {
        break;
      }
      try {
        address =
            InetAddress.ofLiteral(ADDRESS_WITH_PORT.matcher(entry.strip()).replaceFirst("$1"));
      } catch (IllegalArgumentException e) {
        break;
      }
    }
    return address;
  }
}
