package com.caravel.adrollup.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Reader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;

/** A real single-node Kafka cluster in this JVM, on loopback ports. */
final class KafkaBroker implements AutoCloseable {
  private final KafkaRaftServer server;
  private final String address;
  private final String saslAddress;

  KafkaBroker(Path directory, SaslProviders providers) throws IOException {
    String controllerAddress;
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    try (ServerSocket first = new ServerSocket(0, 1, loopback);
        ServerSocket second = new ServerSocket(0, 1, loopback);
        ServerSocket third = new ServerSocket(0, 1, loopback)) {
      // The broker's Kerberos principal has this host name.
      saslAddress = "localhost:" + third.getLocalPort();
      address = "127.0.0.1:" + first.getLocalPort();
      controllerAddress = "127.0.0.1:" + second.getLocalPort();
    }
    Path configFile =
        Files.writeString(
            directory.resolve("kafka.properties"),
            """
        process.roles=broker,controller
        node.id=1
        authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        allow.everyone.if.no.acl.found=true
        listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s,SASL_PLAINTEXT://%4$s
        controller.listener.names=CONTROLLER
            listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT
        controller.quorum.voters=1@%2$s
        log.dirs=%3$s
        log.cleaner.dedupe.buffer.size=2097152
        group.initial.rebalance.delay.ms=0
        offsets.topic.num.partitions=1
        offsets.topic.replication.factor=1
        transaction.state.log.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        """
                .formatted(address, controllerAddress, directory.resolve("kafka-data"), saslAddress)
                .concat(providers.getBrokerProperties()));
    int exitCode =
        StorageTool.execute(
            new String[] {
              "format",
              "--cluster-id",
              Uuid.randomUuid().toString(),
              "--config",
              configFile.toString()
            },
            System.out);
    assertThat(exitCode).isZero();
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(configFile)) {
      properties.load(reader);
    }
    server = new KafkaRaftServer(KafkaConfig.fromProps(properties), Time.SYSTEM);
    server.startup();
  }

  String getAddress() {
    return address;
  }

  String getSaslAddress() {
    return saslAddress;
  }

  @Override
  public void close() {
    server.shutdown();
    server.awaitShutdown();
  }
}
