package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.settings.Settings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.InetAddressPattern;

/** Replaces a trusted proxy's address with that of the client for which it forwards a request. */
final class ForwardedAddressHandler extends Handler.Wrapper {
  private static final Pattern ADDRESS_WITH_PORT = Pattern.compile("^([^:]+|\\[.*]):\\d+$");

  private final Supplier<Settings> settingsSupplier;

  ForwardedAddressHandler(Supplier<Settings> settingsSupplier) {
    super(/* dynamic= */ false);
    this.settingsSupplier = settingsSupplier;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws Exception {
    Set<InetAddressPattern> proxies = settingsSupplier.get().get(HttpSettings.TRUSTED_PROXIES);
    if (proxies.isEmpty()
        || !(request.getConnectionMetaData().getRemoteSocketAddress()
            instanceof InetSocketAddress peer)) {
      return super.handle(request, response, callback);
    }
    InetAddress clientAddress =
        findClientAddress(
            peer.getAddress(),
            request.getHeaders().getValuesList(HttpHeader.X_FORWARDED_FOR),
            proxies);
    ConnectionMetaData connection =
        new ConnectionMetaData.Wrapper(request.getConnectionMetaData()) {
          @Override
          public SocketAddress getRemoteSocketAddress() {
            return new InetSocketAddress(clientAddress, 0);
          }
        };
    Request forwardedRequest =
        new Request.Wrapper(request) {
          @Override
          public ConnectionMetaData getConnectionMetaData() {
            return connection;
          }
        };
    return super.handle(forwardedRequest, response, callback);
  }

  /** Each proxy appends its peer, so an entry counts only if all later ones are trusted proxies. */
  private static InetAddress findClientAddress(
      InetAddress peerAddress, List<String> headerValues, Set<InetAddressPattern> proxies) {
    InetAddress address = peerAddress;
    for (String entry : List.of(String.join(",", headerValues).split(",", -1)).reversed()) {
      if (!isTrusted(address, proxies)) {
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

  private static boolean isTrusted(InetAddress address, Set<InetAddressPattern> proxies) {
    return proxies.stream().anyMatch(proxy -> proxy.test(address));
  }
}
