package com.caravel.adrollup.cli.load;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.cli.connection.SchemaReader;
import com.caravel.adrollup.cli.input.ValueOptions;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.client.ProducerStats;
import com.caravel.adrollup.kafka.KafkaSource;
import com.caravel.adrollup.kafka.KafkaSourceConfig;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.server.auth.Scope;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code kafka-source} command. */
@Command(
    name = "kafka-source",
    description = {
      "Forwards JSON events from Kafka topics to a site, until stopped.",
      "Offsets are committed only after the site's acknowledgement, so each event counts exactly once. Instances with the same --group share the partitions."
    })
public final class KafkaSourceCommand implements Callable<Integer> {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 20;

  /** Below the default of Kafka's max.poll.interval.ms. */
  private static final Duration SCHEMA_TIMEOUT = Duration.ofMinutes(2);

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private ValueOptions valueOptions;

  @Option(
      names = "--bootstrap-server",
      required = true,
      paramLabel = "HOST:PORT",
      split = ",",
      description = "The Kafka brokers to connect to.")
  private List<String> bootstrapServers;

  @Option(
      names = "--topic",
      required = true,
      paramLabel = "TOPIC",
      split = ",",
      description = "The topics to read. Each record's value is one JSON event.")
  private List<String> topics;

  @Option(
      names = "--dead-letter-topic",
      required = true,
      paramLabel = "TOPIC",
      description = "An existing topic that receives rejected records.")
  private String deadLetterTopic;

  @Option(
      names = "--group",
      paramLabel = "ID",
      description = "The consumer group. Default: group.id in --kafka-config, or adrollup.")
  private @Nullable String groupId;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "A properties file with Kafka client settings, such as TLS and SASL.")
  private @Nullable Path kafkaConfigFile;

  @Option(
      names = "--accept-gaps-until",
      paramLabel = "TIME",
      description =
          "Until this time, such as 2027-01-31T09:30:00Z, continue after records that Kafka deleted before they were read. Default: stop with exit code 1.")
  private Instant acceptGapsUntil = Instant.MIN;

  @Override
  public Integer call() throws IOException {
    Map<String, String> clientProperties = readClientProperties();
    // Kafka restricts this URL because some services take client settings from untrusted users.
    // Here they come from the operator's own file. An explicit list still applies.
    String tokenUrl = clientProperties.get("sasl.oauthbearer.token.endpoint.url");
    if (tokenUrl != null) {
      System.getProperties()
          .putIfAbsent("org.apache.kafka.sasl.oauthbearer.allowed.urls", tokenUrl.strip());
    }
    ConnectionConfig site = connection.createConfig(NodeRole.SITE, Scope.INGEST);
    JsonRecordSender sender = createSender(site);
    KafkaSource source =
        new KafkaSource(
            new KafkaSourceConfig(
                clientProperties,
                topics,
                deadLetterTopic,
                List.copyOf(sender.getIgnoredFields()),
                acceptGapsUntil),
            site,
            sender::sendRecord);
    CompletableFuture<Boolean> termination = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  source.requestStop();
                  termination
                      .completeOnTimeout(false, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                      .join();
                }));
    try {
      source.run(stats -> printStats(stats, sender.getRejectedCount()));
    } finally {
      termination.complete(true);
    }
    return 0;
  }

  /** Reads the schema at the start only if an option names a field that is not built in. */
  private JsonRecordSender createSender(ConnectionConfig site) {
    Supplier<Schema> schemaReader = () -> fetchSchema(site);
    try {
      return new JsonRecordSender(valueOptions, Schema.BUILT_IN, schemaReader);
    } catch (ServiceException e) {
      if (!e.getDetail().contains("expected an event field")) {
        throw e;
      }
      return new JsonRecordSender(valueOptions, schemaReader.get(), schemaReader);
    }
  }

  private static Schema fetchSchema(ConnectionConfig site) {
    try {
      return SchemaReader.fetchSchema(site, SCHEMA_TIMEOUT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new IOException("The command was interrupted", e));
    }
  }

  private Map<String, String> readClientProperties() throws IOException {
    Properties fileProperties = new Properties();
    if (kafkaConfigFile != null) {
      try (Reader reader = Files.newBufferedReader(kafkaConfigFile)) {
        fileProperties.load(reader);
      }
    }
    Map<String, String> properties = new HashMap<>();
    fileProperties
        .stringPropertyNames()
        .forEach(name -> properties.put(name, fileProperties.getProperty(name)));
    properties.put("bootstrap.servers", String.join(",", bootstrapServers));
    properties.put(
        "group.id", groupId != null ? groupId : properties.getOrDefault("group.id", "adrollup"));
    return properties;
  }

  private void printStats(ProducerStats stats, long unsentCount) {
    spec.commandLine()
        .getErr()
        .printf(
            Locale.ROOT,
            "%,d events saved, %,d rejected, %,d bytes unacknowledged%n",
            stats.savedCount(),
            stats.rejectedCount() + unsentCount,
            stats.bufferedBytes());
  }
}
