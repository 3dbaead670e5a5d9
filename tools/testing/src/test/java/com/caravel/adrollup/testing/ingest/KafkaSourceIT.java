package com.caravel.adrollup.testing.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.client.report.ReportField;
import com.caravel.adrollup.testing.CommandRunner;
import com.caravel.adrollup.transport.system.Poller;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class KafkaSourceIT {
  private static final int FIRST_RECORD_COUNT = 1000;
  private static final int RECORD_COUNT = 300_000;
  private static final int INVALID_RECORD_INTERVAL = 100;
  private static final int PARTITION_COUNT = 3;

  /** The aborted record and its transaction marker. */
  private static final int ABORTED_OFFSET_COUNT = 2;

  @TempDir private Path directory;
  private final long eventTimeMs = System.currentTimeMillis();
  private Process source;
  private CommandRunner sourceCommands;

  @AfterEach
  void killSource() throws InterruptedException {
    if (source != null) {
      source.destroyForcibly().waitFor();
    }
  }

  @Test
  void countsEachRecordOnceWhenTheSourceIsKilled() throws Exception {
    try (SaslProviders providers = new SaslProviders(directory);
        KafkaBroker broker = new KafkaBroker(directory, providers);
        Admin admin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()));
        IngestCluster cluster = new IngestCluster(directory.resolve("cluster"))) {
      admin
          .createTopics(
              List.of(
                  new NewTopic("events", PARTITION_COUNT, (short) 1),
                  new NewTopic("rejected", 1, (short) 1)))
          .all()
          .get();
      cluster.startNodes();
      produceRecords(broker, 0, FIRST_RECORD_COUNT);
      produceAbortedRecord(broker);
      sourceCommands =
          cluster
              .getCommands()
              .withJvmOptions(providers.getJvmOption(), "--limit-modules=" + readPackagedModules());
      startSource(broker.getSaslAddress(), providers.getKerberosProperties(), Instant.EPOCH);
      long firstOffsetCount = FIRST_RECORD_COUNT + ABORTED_OFFSET_COUNT;
      waitUntil(() -> sumCommittedOffsets(admin) == firstOffsetCount);

      // With one node left the site acknowledges nothing, so no offset may be committed.
      cluster.stopNodes("us-east-1", "us-east-2");
      produceRecords(broker, FIRST_RECORD_COUNT, RECORD_COUNT);
      waitUntil(
          () -> readSourceLog().matches("(?s).*retrying.*[1-9][0-9,]* bytes unacknowledged.*"));
      killSource();
      assertThat(sumCommittedOffsets(admin)).isEqualTo(firstOffsetCount);

      cluster.startNodes();
      startSource(broker.getSaslAddress(), providers.getOauthProperties(), Instant.EPOCH);
      waitUntil(() -> sumCommittedOffsets(admin) > firstOffsetCount);
      killSource();
      assertThat(sumCommittedOffsets(admin)).isLessThan(RECORD_COUNT);

      startSource(broker.getAddress(), "", Instant.EPOCH);
      waitUntil(() -> sumCommittedOffsets(admin) == RECORD_COUNT + ABORTED_OFFSET_COUNT);
      source.destroy();
      assertThat(source.waitFor(Duration.ofSeconds(30))).isTrue();

      int[] validIndexes =
          IntStream.range(0, RECORD_COUNT).filter(KafkaSourceIT::isValid).toArray();
      cluster.assertTotals(validIndexes.length, IntStream.of(validIndexes).asLongStream().sum());
      assertThat(readDeadLetters(broker))
          .isEqualTo(
              IntStream.range(0, RECORD_COUNT)
                  .filter(index -> !isValid(index))
                  .mapToObj(index -> "unknown_field " + createValue(index))
                  .collect(Collectors.toSet()));
      assertStopsAtDeletedRecords(broker, admin);
      assertReadsRecreatedTopicFromItsStart(broker, admin);
      cluster.assertTotals(
          validIndexes.length + countValid(RECORD_COUNT, RECORD_COUNT + 300).getCount(),
          IntStream.of(validIndexes).asLongStream().sum()
              + countValid(RECORD_COUNT, RECORD_COUNT + 300).getSum());
      assertDividesOversizedDeadLetter(broker, admin);
      assertReportsRecreationWhileNoSourceRuns(broker, admin);
      assertCountsFieldsThatAreDeclaredWhileItRuns(broker, admin, cluster);
      assertNeedsOffsetsWithoutAccessToTopicIds(broker, admin);
    }
  }

  /** The first records precede the source's copy of the schema, and the repeated ones follow it. */
  private void assertCountsFieldsThatAreDeclaredWhileItRuns(
      KafkaBroker broker, Admin admin, IngestCluster cluster) throws Exception {
    Path schemaFile =
        Files.writeString(
            directory.resolve("schema.json"),
            """
            {"dimensions": {"deal_id": {"type": "string"}}, "event_types": {"viewable": {"metric": "viewables"}},
             "amounts": {"fee_micros": {"money": true}}}""");
    cluster.getCommands().runSuccessfully("schema", "apply", schemaFile.toString());
    recreateTopic(admin);
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker.getAddress()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int round = 1; round <= 3; round++) {
        for (int index = 0; index < 10; index++) {
          String value =
              """
              {"event_id": "v%d", "event_time": %d, "type": "viewable", "advertiser": 7, "deal_id": "d%d", "fee_micros": 3}"""
                  .formatted(index, eventTimeMs, index % 2);
          var _ =
              producer.send(new ProducerRecord<>("events", index % PARTITION_COUNT, null, value));
        }
        long offsetCount = 10L * round;
        waitUntil(() -> sumCommittedOffsets(admin) == offsetCount);
      }
    }
    ReportField.Key deal = new ReportField.DeclaredDimension("deal_id");
    ReportField.Figure viewables = new ReportField.DeclaredMetric("viewables");
    ReportField.Figure fee = new ReportField.DeclaredMetric("fee_micros");
    assertThat(
            cluster
                .runQuery(
                    IngestCluster.createRequest()
                        .setGroupBy(deal)
                        .addMetric(viewables)
                        .addMetric(fee))
                .rows())
        .extracting(
            row -> row.getString(deal) + " " + row.getLong(viewables) + " " + row.getLong(fee))
        .containsExactly(" 0 0", "d0 5 15", "d1 5 15");
  }

  private void assertReportsRecreationWhileNoSourceRuns(KafkaBroker broker, Admin admin)
      throws Exception {
    killSource();
    produceRecords(broker, 0, 30);
    recreateTopic(admin);
    startSource(broker.getAddress(), "", Instant.EPOCH);
    assertStopsAtRecreatedTopic();

    startSource(broker.getAddress(), "", Instant.now().plusSeconds(3600));
    produceRecords(broker, 0, 30);
    waitUntil(() -> sumCommittedOffsets(admin) == 30);
  }

  private void assertNeedsOffsetsWithoutAccessToTopicIds(KafkaBroker broker, Admin admin)
      throws Exception {
    killSource();
    admin
        .createAcls(
            List.of(
                new AclBinding(
                    new ResourcePattern(ResourceType.GROUP, "adrollup.", PatternType.PREFIXED),
                    new AccessControlEntry(
                        "User:*", "*", AclOperation.ALL, AclPermissionType.DENY))))
        .all()
        .get();
    startSource(broker.getAddress(), "", Instant.EPOCH);
    produceRecords(broker, 30, 60);
    waitUntil(() -> sumCommittedOffsets(admin) == 60);

    killSource();
    recreateTopic(admin);
    startSource(broker.getAddress(), "", Instant.EPOCH);
    assertStopsAtRecreatedTopic();
    assertThat(readSourceLog()).contains("adrollup.topic-id.events");
  }

  private static IntSummaryStatistics countValid(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex).filter(KafkaSourceIT::isValid).summaryStatistics();
  }

  /** The new topic grows past the source's position, which therefore stays in range. */
  private void assertReadsRecreatedTopicFromItsStart(KafkaBroker broker, Admin admin)
      throws Exception {
    // The running source accepts gaps, and goes on by itself.
    recreateTopic(admin);
    produceRecords(broker, 0, 30);
    waitUntil(() -> sumCommittedOffsets(admin) == 30);
    killSource();

    startSource(broker.getAddress(), "", Instant.EPOCH);
    produceRecords(broker, 30, 60);
    waitUntil(() -> sumCommittedOffsets(admin) == 60);
    signalSource("-STOP");
    recreateTopic(admin);
    produceRecords(broker, RECORD_COUNT, RECORD_COUNT + 300);
    signalSource("-CONT");
    assertStopsAtRecreatedTopic();
    // An automatic restart must not hide the gap.
    startSource(broker.getAddress(), "", Instant.EPOCH);
    assertStopsAtRecreatedTopic();

    startSource(broker.getAddress(), "", Instant.now().plusSeconds(3600));
    waitUntil(() -> sumCommittedOffsets(admin) == 300);
  }

  private void assertStopsAtRecreatedTopic() throws Exception {
    assertThat(source.waitFor(Duration.ofMinutes(1))).as("%s", readSourceLog()).isTrue();
    assertThat(source.exitValue()).isEqualTo(1);
    assertThat(readSourceLog()).contains("was deleted and created again");
  }

  private void signalSource(String signal) throws Exception {
    assertThat(new ProcessBuilder("kill", signal, Long.toString(source.pid())).start().waitFor())
        .isZero();
  }

  private static void recreateTopic(Admin admin) throws Exception {
    admin.deleteTopics(List.of("events")).all().get();
    Uuid topicId =
        admin
            .createTopics(List.of(new NewTopic("events", PARTITION_COUNT, (short) 1)))
            .topicId("events")
            .get();
    // The controller answers before the broker knows, which until then appends to the old topic.
    Map<TopicPartition, OffsetSpec> ends =
        IntStream.range(0, PARTITION_COUNT)
            .boxed()
            .collect(
                Collectors.toMap(
                    index -> new TopicPartition("events", index), _ -> OffsetSpec.latest()));
    new Poller(Duration.ofMinutes(2), Duration.ofMillis(50))
        .waitUntil(
            "the broker has the new topic",
            () -> {
              try {
                return admin
                        .describeTopics(List.of("events"))
                        .allTopicNames()
                        .get()
                        .values()
                        .stream()
                        .allMatch(topic -> topic.topicId().equals(topicId))
                    && admin.listOffsets(ends).all().get().values().stream()
                        .allMatch(end -> end.offset() == 0);
              } catch (ExecutionException e) {
                return false;
              }
            });
  }

  private void assertDividesOversizedDeadLetter(KafkaBroker broker, Admin admin) throws Exception {
    admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, "rejected"),
                List.of(
                    new AlterConfigOp(
                        new ConfigEntry("max.message.bytes", "100000"), AlterConfigOp.OpType.SET))))
        .all()
        .get();
    byte[] randomBytes = new byte[400_000];
    new SplittableRandom(1).nextBytes(randomBytes);
    String value = Base64.getEncoder().encodeToString(randomBytes);
    long committedOffsetCount = sumCommittedOffsets(admin);
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker.getAddress()),
            new StringSerializer(),
            new StringSerializer())) {
      producer.send(new ProducerRecord<>("events", "oversized", value)).get();
    }
    waitUntil(() -> sumCommittedOffsets(admin) == committedOffsetCount + 1);

    Map<Integer, String> partsByStart = new TreeMap<>();
    for (ConsumerRecord<String, String> record : readDeadLetterRecords(broker)) {
      if ("oversized".equals(record.key())) {
        String range = getHeader(record, "adrollup.value.range");
        int start = Integer.parseInt(range.substring(0, range.indexOf('-')));
        assertThat(range).endsWith("-" + (start + record.value().length()) + "/" + value.length());
        partsByStart.put(start, record.value());
      }
    }
    assertThat(String.join("", partsByStart.values())).isEqualTo(value);
  }

  private void assertStopsAtDeletedRecords(KafkaBroker broker, Admin admin) throws Exception {
    long committedOffsetCount = sumCommittedOffsets(admin);
    produceRecords(broker, 0, PARTITION_COUNT);
    // The offset -1 stands for the partition's end.
    admin
        .deleteRecords(Map.of(new TopicPartition("events", 0), RecordsToDelete.beforeOffset(-1)))
        .all()
        .get();
    startSource(broker.getAddress(), "", Instant.EPOCH);
    assertThat(source.waitFor()).isEqualTo(1);
    assertThat(readSourceLog()).contains("events-0 lacks offset");

    startSource(broker.getAddress(), "", Instant.now().plusSeconds(3600));
    waitUntil(() -> sumCommittedOffsets(admin) == committedOffsetCount + PARTITION_COUNT);
  }

  private static boolean isValid(int index) {
    return index % INVALID_RECORD_INTERVAL != 1;
  }

  private String createValue(int index) {
    String json =
        "{\n\"event_id\":\"e"
            + index
            + "\",\"event_time\":"
            + eventTimeMs
            + ",\"type\":\"click\",\"advertiser\":7,\"trace\":{},\"cost_micros\":"
            + index
            + "}";
    return isValid(index) ? json : json.replace("cost_micros", "cost");
  }

  private void produceRecords(KafkaBroker broker, int startIndex, int endIndex) {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker.getAddress(), "batch.size", 256 << 10),
            new StringSerializer(),
            new StringSerializer())) {
      for (int index = startIndex; index < endIndex; index++) {
        var _ =
            producer.send(
                new ProducerRecord<>("events", index % PARTITION_COUNT, null, createValue(index)));
      }
    }
  }

  private void produceAbortedRecord(KafkaBroker broker) throws Exception {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker.getAddress(), "transactional.id", "aborting"),
            new StringSerializer(),
            new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("events", createValue(RECORD_COUNT))).get();
      producer.abortTransaction();
    }
  }

  /** Returns the modules of the Java runtime in a release archive. */
  private static String readPackagedModules() throws IOException {
    return Pattern.compile("--add-modules (\\S+)")
        .matcher(Files.readString(Path.of("../../bin/package")))
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.joining(","));
  }

  private void startSource(String brokerAddress, String securityProperties, Instant acceptGapsUntil)
      throws IOException {
    // Static membership lets a restarted source take over without waiting for a session timeout.
    Path configFile =
        Files.writeString(
            directory.resolve("source.properties"),
            securityProperties + "group.instance.id=source");
    source =
        sourceCommands.startProcess(
            directory.resolve("source.log"),
            "kafka-source",
            "--bootstrap-server",
            brokerAddress,
            "--topic",
            "events",
            "--dead-letter-topic",
            "rejected",
            "--ignore-fields",
            "trace",
            "--accept-gaps-until",
            acceptGapsUntil.toString(),
            "--kafka-config",
            configFile.toString());
  }

  private String readSourceLog() throws IOException {
    return Files.readString(directory.resolve("source.log"));
  }

  private static long sumCommittedOffsets(Admin admin) throws Exception {
    return admin
        .listConsumerGroupOffsets("adrollup")
        .partitionsToOffsetAndMetadata()
        .get()
        .values()
        .stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  private static Set<String> readDeadLetters(KafkaBroker broker) {
    return readDeadLetterRecords(broker).stream()
        .map(record -> getHeader(record, "adrollup.error.code") + " " + record.value())
        .collect(Collectors.toSet());
  }

  private static String getHeader(ConsumerRecord<?, ?> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }

  private static List<ConsumerRecord<String, String>> readDeadLetterRecords(KafkaBroker broker) {
    List<ConsumerRecord<String, String>> letters = new ArrayList<>();
    TopicPartition partition = new TopicPartition("rejected", 0);
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", broker.getAddress(), "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(partition));
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      while (consumer.position(partition) < endOffset) {
        consumer.poll(Duration.ofSeconds(1)).forEach(letters::add);
      }
    }
    return letters;
  }

  private void waitUntil(Callable<Boolean> condition) throws Exception {
    new Poller(Duration.ofMinutes(2), Duration.ofMillis(50))
        .waitUntil(
            "the condition holds",
            () -> {
              boolean isMet = condition.call();
              assertThat(isMet || source.isAlive())
                  .as("The source's log: %s", readSourceLog())
                  .isTrue();
              return isMet;
            });
  }
}
