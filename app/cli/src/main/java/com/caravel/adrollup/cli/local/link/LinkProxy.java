package com.caravel.adrollup.cli.local.link;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.transport.netty.Addresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The process through which a local cluster's sites and zones reach each other. */
@Command(name = "proxy", hidden = true, description = "Runs the link proxy of a local cluster.")
public final class LinkProxy implements Callable<Integer> {
  private record Link(LinkDirection outbound, LinkDirection inbound) {}

  @Option(names = "--config", required = true)
  private Path configFile;

  private final Map<String, Link> linksByName = new TreeMap<>();
  private final Set<ProxyConfig.Route> openRoutes = new HashSet<>();

  @Override
  public Integer call() throws IOException {
    try (ServerSocket control = openListener(reloadConfig().controlPort())) {
      while (!control.isClosed()) {
        Socket connection = control.accept();
        try (connection) {
          reloadConfig();
          Map<String, Long> bytesByLink = new TreeMap<>();
          linksByName.forEach(
              (name, link) ->
                  bytesByLink.put(
                      name, link.outbound().getByteCount() + link.inbound().getByteCount()));
          connection.getOutputStream().write(Json.toBytes(bytesByLink));
        } catch (IOException e) {
          System.err.println("Cannot serve a control request: " + e);
        }
      }
    }
    return CommandLine.ExitCode.OK;
  }

  private ProxyConfig reloadConfig() throws IOException {
    ProxyConfig config = ProxyConfig.read(configFile);
    for (String name : config.listLinkNames()) {
      Link link =
          linksByName.computeIfAbsent(
              name, _ -> new Link(new LinkDirection(), new LinkDirection()));
      link.outbound().setConditions(config.getConditions(name));
      link.inbound().setConditions(config.getConditions(name));
    }
    for (ProxyConfig.Route route : config.routes()) {
      if (!openRoutes.contains(route)) {
        ServerSocket listener = openListener(route.listenPort());
        openRoutes.add(route);
        LinkPath forward = createPath(route, route.findSourceLink(), route.findTargetLink());
        LinkPath backward = createPath(route, route.findTargetLink(), route.findSourceLink());
        Thread.startVirtualThread(() -> acceptConnections(listener, route, forward, backward));
      }
    }
    return config;
  }

  private LinkPath createPath(
      ProxyConfig.Route route, @Nullable String senderLink, @Nullable String receiverLink) {
    List<LinkDirection> directions = new ArrayList<>();
    List<LinkDirection> countingDirections = new ArrayList<>();
    linksByName.forEach(
        (name, link) -> {
          if (name.equals(senderLink) || name.equals(receiverLink)) {
            directions.add(name.equals(senderLink) ? link.outbound() : link.inbound());
            if (route.site() == null || name.equals(route.site())) {
              countingDirections.add(directions.getLast());
            }
          }
        });
    return new LinkPath(directions, countingDirections);
  }

  private static void acceptConnections(
      ServerSocket listener, ProxyConfig.Route route, LinkPath forward, LinkPath backward) {
    try (listener) {
      while (!listener.isClosed()) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> forwardConnection(client, route, forward, backward));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void forwardConnection(
      Socket client, ProxyConfig.Route route, LinkPath forward, LinkPath backward) {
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
