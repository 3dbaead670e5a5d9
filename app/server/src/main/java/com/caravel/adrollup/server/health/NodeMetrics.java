package com.caravel.adrollup.server.health;

import com.caravel.adrollup.model.Build;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.config.ConfigFiles;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.config.TlsContexts;
import com.caravel.adrollup.server.metrics.MetricSink;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The metrics that nodes of both roles have. */
final class NodeMetrics implements Consumer<MetricSink> {
  private final NodeContext node;
  private final Map<String, Long> expirySecondsByCertificate = new TreeMap<>();

  NodeMetrics(NodeContext node) {
    this.node = node;
    NodeConfig config = node.getConfig();
    recordExpiry("ca_file", config.caFile());
    recordExpiry("node_tls", config.nodeTls().certificateFile());
    if (config.httpTls() != null) {
      recordExpiry("http_tls", config.httpTls().certificateFile());
    }
  }

  @Override
  public void accept(MetricSink sink) {
    NodeEnvironment environment = node.getEnvironment();
    Topology topology = environment.topology();
    sink.addGauge(
        "adrollup_node_generation",
        "The node's generation, labelled with its name and role.",
        node.getConfig().generation(),
        "name",
        environment.nodeName(),
        "role",
        node.getRole().name().toLowerCase(Locale.ROOT));
    sink.addFlag(
        "adrollup_ready",
        "Whether the node has caught up.",
        node.collectNotReadyReasons().isEmpty());
    sink.addGauge(
        "adrollup_topology_version",
        "The newest topology version that the node has stored.",
        topology.version());
    sink.addGauge(
        "adrollup_build_info",
        "Always 1, labelled with the node's version.",
        1,
        "version",
        Build.CURRENT.version());
    sink.addGauge(
        "adrollup_supported_feature_level",
        "The highest feature level that the node's build supports.",
        Build.CURRENT.supportedFeatureLevel());
    sink.addGauge(
        "adrollup_feature_level",
        "The feature level of the node's topology.",
        topology.settings().get(FeatureLevel.SETTING));
    sink.addCounter(
        "adrollup_rpc_sent_bytes_total",
        "Requests and responses sent to other nodes, without framing and TLS.",
        environment.rpc().getSentBytes());
    environment
        .rpc()
        .getCrossZoneTraffic()
        .getSentBytes()
        .forEach(
            (key, byteCount) ->
                sink.addCounter(
                    "adrollup_rpc_cross_zone_sent_bytes_total",
                    "Requests and responses sent to another zone, by that zone and the service, without framing and TLS.",
                    byteCount,
                    "zone",
                    key.zone(),
                    "service",
                    key.service()));
    try {
      sink.addGauge(
          "adrollup_disk_usable_bytes",
          "Free space in the file system of data_dir.",
          environment.disk().getUsableBytes());
      sink.addGauge(
          "adrollup_disk_size_bytes",
          "Size of the file system of data_dir.",
          environment.disk().getTotalBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    expirySecondsByCertificate.forEach(
        (key, seconds) ->
            sink.addGauge(
                "adrollup_certificate_expiry_timestamp_seconds",
                "The earliest expiry among the certificates of a file that the node loaded.",
                seconds,
                "certificate",
                key));
  }

  private void recordExpiry(String key, String file) {
    expirySecondsByCertificate.put(
        key,
        Arrays.stream(ConfigFiles.parseValue(key, file, TlsContexts::readCertificates))
            .map(certificate -> certificate.getNotAfter().toInstant())
            .min(Comparator.naturalOrder())
            .orElseThrow()
            .getEpochSecond());
  }
}
