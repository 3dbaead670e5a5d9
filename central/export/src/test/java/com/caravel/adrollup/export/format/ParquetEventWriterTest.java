package com.caravel.adrollup.export.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.export.StoreCluster;
import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.export.raw.RawExport;
import com.caravel.adrollup.export.raw.RawRequest;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.settings.Settings;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports events from simulated shards, and reads the file with DuckDB. */
class ParquetEventWriterTest {
  private static final List<Event> EVENTS = StoreCluster.generateEvents(1_000);

  @Test
  void duckDbReadsEachMatchingEventOfEveryShard(@TempDir Path directory) throws Exception {
    StoreCluster cluster = new StoreCluster(3, Settings.DEFAULTS.with("max_fan_out", "2"), EVENTS);
    RawEventService service = startServices(cluster);
    Event voided =
        EVENTS.getFirst().toBuilder()
            .setRevision(2)
            .setVoid(true)
            .setReason("bot")
            .build()
            .withSavedAtMs(1_800_000_000_123L);
    cluster.simulation.await(cluster.foldEvents(List.of(voided)));
    Path file = directory.resolve("events.parquet");

    writeFile(cluster, openExport(cluster, service, "'advertiser': [1, 9]"), file);
    assertThat(
            ParquetRowWriterTest.queryFile(
                "SELECT concat_ws(',', event_id, epoch_ms(event_time), type, creative, publisher, device, cost_micros, revenue_micros, reason, saved_at) FROM read_parquet(?)",
                file))
        .containsExactlyInAnyOrderElementsOf(
            EVENTS.stream()
                .skip(1)
                .filter(event -> event.advertiser() == 1)
                .map(
                    event ->
                        "%s,%d,%s,%d,%s,%s,%d,%d"
                            .formatted(
                                event.eventId(),
                                event.eventTimeMs(),
                                event.type().getApiName(),
                                event.creative(),
                                event.publisher(),
                                event.device(),
                                event.costMicros(),
                                event.revenueMicros()))
                .toList());

    writeFile(
        cluster, openExport(cluster, service, "'event_id': 'e0', 'include_void': true"), file);
    assertThat(
            ParquetRowWriterTest.queryFile(
                "SELECT concat_ws(',', revision, void, reason, epoch_ms(saved_at)) FROM read_parquet(?)",
                file))
        .containsExactly("2,true,bot,1800000000123");

    writeFile(cluster, openExport(cluster, service, "'advertiser': 9"), file);
    assertThat(ParquetRowWriterTest.queryFile("SELECT count(event_id) FROM read_parquet(?)", file))
        .containsExactly("0");
    assertThat(
            ParquetRowWriterTest.queryFile(
                "SELECT decode(value) FROM parquet_kv_metadata(?) WHERE decode(key) = 'adrollup.completeness'",
                file))
        .singleElement()
        .asString()
        .contains("\"site\":\"east\"");
  }

  @Test
  void readsOneSnapshotAndFailsIfItsReplicaIsLost(@TempDir Path directory) throws Exception {
    List<Event> events = StoreCluster.generateEvents(34_000);
    StoreCluster cluster = new StoreCluster(1, Settings.DEFAULTS, events.subList(1, events.size()));
    RawEventService service = startServices(cluster);
    Path file = directory.resolve("events.parquet");

    RawExport export = openExport(cluster, service, "'include_void': false");
    cluster.simulation.await(cluster.foldEvents(events.subList(0, 1)));
    cluster.simulation.runFor(60_000);
    assertThat(writeFile(cluster, export, file)).isEqualTo(events.size() - 1);
    assertThat(
            ParquetRowWriterTest.queryFile(
                "SELECT count(DISTINCT event_id) FROM read_parquet(?)", file))
        .containsExactly("33999");

    StoreCluster twoShards = new StoreCluster(2, Settings.DEFAULTS, EVENTS);
    RawExport interrupted = openExport(twoShards, startServices(twoShards), "'advertiser': 1");
    List.of("central-4", "central-5", "central-6")
        .forEach(name -> twoShards.simulation.getMachine(name).setPaused(true));
    assertThatThrownBy(() -> writeFile(twoShards, interrupted, file))
        .isInstanceOf(ServiceException.class);
  }

  private static RawEventService startServices(StoreCluster cluster) {
    return cluster.getNodes().stream()
        .map(node -> new RawEventService(node.environment().loop(), node.queries()))
        .toList()
        .getFirst();
  }

  private static RawExport openExport(
      StoreCluster cluster, RawEventService service, String fields) {
    return cluster.simulation.await(
        service.openExport(
            RawRequest.parseExport(StoreCluster.createRequest(fields), RequestContext.NONE)));
  }

  private static long writeFile(StoreCluster cluster, RawExport export, Path file)
      throws Exception {
    try (export;
        OutputStream output = Files.newOutputStream(file)) {
      ParquetEventWriter writer = new ParquetEventWriter(Schema.BUILT_IN, output, Runnable::run, 2);
      for (List<ByteBuffer> chunk = cluster.simulation.await(export.readChunk());
          !chunk.isEmpty();
          chunk = cluster.simulation.await(export.readChunk())) {
        for (ByteBuffer batch : chunk) {
          writer.writeBatch(batch);
        }
        writer.writePadding();
      }
      return writer.finishOutput(export.getCompleteness());
    }
  }
}
