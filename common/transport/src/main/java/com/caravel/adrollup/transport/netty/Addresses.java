package com.caravel.adrollup.transport.netty;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses socket addresses of the form {@code host:port} or {@code [IPv6]:port}. */
public final class Addresses {
  private static final Pattern HOST_AND_PORT =
      Pattern.compile("(\\[[0-9A-Fa-f:.]+]|[A-Za-z0-9._-]+):(\\d{1,5})");

  private Addresses() {}

  /** Returns the unresolved address, or throws IllegalArgumentException. */
  public static InetSocketAddress parse(String text) {
    Matcher matcher = HOST_AND_PORT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected host:port, but found '%s'".formatted(text));
    }
    return InetSocketAddress.createUnresolved(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }

  /** Parses text and looks its host up, which may block. */
  public static InetSocketAddress resolve(String text) throws UnknownHostException {
    InetSocketAddress address = parse(text);
    return new InetSocketAddress(
        InetAddress.getAllByName(address.getHostString())[0], address.getPort());
  }
}
