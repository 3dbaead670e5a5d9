package com.caravel.adrollup.cli.local.link;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.transport.netty.Addresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The process through which a local cluster's sites and central nodes reach each other. */
@Command(name = "proxy", hidden = true, description = "Runs the link proxy of a local cluster.")
public final class LinkProxy implements Callable<Integer> {
  private record Link(LinkDirection toCentral, LinkDirection toSite) {}

  @Option(names = "--config", required = true)
  private Path configFile;

  private final Map<String, Link> linksBySite = new TreeMap<>();
  private final Set<ProxyConfig.Route> openRoutes = new HashSet<>();

  @Override
  public Integer call() throws IOException {
    try (ServerSocket control = openListener(reloadConfig().controlPort())) {
      while (!control.isClosed()) {
        Socket connection = control.accept();
        try (connection) {
          reloadConfig();
          Map<String, Long> bytesBySite = new TreeMap<>();
          linksBySite.forEach(
              (site, link) ->
                  bytesBySite.put(
                      site, link.toCentral().getByteCount() + link.toSite().getByteCount()));
          connection.getOutputStream().write(Json.toBytes(bytesBySite));
        } catch (IOException e) {
          System.err.println("Cannot serve a control request: " + e);
        }
      }
    }
    return CommandLine.ExitCode.OK;
  }

  private ProxyConfig reloadConfig() throws IOException {
    ProxyConfig config = ProxyConfig.read(configFile);
    for (ProxyConfig.Route route : config.routes()) {
      Link link =
          linksBySite.computeIfAbsent(
              route.site(), _ -> new Link(new LinkDirection(), new LinkDirection()));
      link.toCentral().setConditions(config.getConditions(route.site()));
      link.toSite().setConditions(config.getConditions(route.site()));
      if (!openRoutes.contains(route)) {
        ServerSocket listener = openListener(route.listenPort());
        openRoutes.add(route);
        Thread.startVirtualThread(() -> acceptConnections(listener, route, link));
      }
    }
    return config;
  }

  private static void acceptConnections(ServerSocket listener, ProxyConfig.Route route, Link link) {
    try (listener) {
      while (!listener.isClosed()) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> forwardConnection(client, route, link));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void forwardConnection(Socket client, ProxyConfig.Route route, Link link) {
    boolean targetIsSite = route.targetRole() == NodeRole.SITE;
    LinkDirection forward = targetIsSite ? link.toSite() : link.toCentral();
    LinkDirection backward = targetIsSite ? link.toCentral() : link.toSite();
    try (client;
        Socket target = new Socket()) {
      if (!forward.isCut()) {
        target.connect(Addresses.resolve(route.targetAddress()));
        client.setTcpNoDelay(true);
        target.setTcpNoDelay(true);
        Thread.startVirtualThread(() -> backward.forwardBytes(target, client));
        forward.forwardBytes(client, target);
      }
    } catch (IOException e) {
      // The target is down. The client sees its connection close, and reconnects.
    }
  }

  private static ServerSocket openListener(int port) throws IOException {
    return new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
  }
}
