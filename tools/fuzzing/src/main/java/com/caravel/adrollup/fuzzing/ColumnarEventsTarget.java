package com.caravel.adrollup.fuzzing;

import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.ingest.IngestParser;
import com.caravel.adrollup.ingest.IngestRequest;
import com.caravel.adrollup.ingest.IngestResult;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * A columnar request is refused with a stable code, or each batch that it stores has exactly the
 * bytes that the same events give as JSON.
 */
final class ColumnarEventsTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    List<Event> events =
        Stream.of("0af", "0AF3", "x\u00e9", "123e4567-e89b-12d3-a456-426614174000")
            .map(
                id ->
                    Event.builder(id, 1_800_000_000_000L, EventType.CLICK, id.length())
                        .setCountry(id.substring(0, 2))
                        .build())
            .toList();
    Event correction =
        events.getFirst().toBuilder().setRevision(1).setVoid(true).setReason("test").build();
    return Stream.of(events, List.of(correction))
        .map(rows -> Samples.toArray(BatchCodec.encode(EventBatch.of(rows), BatchCompression.NONE)))
        .toList();
  }

  @Override
  public boolean checkInput(byte[] input) {
    IngestResult result;
    try {
      result = parseBody(BatchCodec.MEDIA_TYPE, Samples.repairChecksum(input));
    } catch (ServiceException e) {
      return false;
    }
    for (var batch : result.batches()) {
      byte[] json = Json.toBytes(BatchCodec.decode(batch.bytes()).toEvents());
      Samples.checkEqual(List.of(batch), parseBody("application/json", json).batches());
    }
    return result.rejectedCount() == 0;
  }

  private static IngestResult parseBody(String contentType, byte[] body) {
    try {
      return IngestParser.parse(
          new ByteArrayInputStream(body),
          IngestRequest.fromHeaders(
              contentType, null, ReadOptions.DEFAULTS, EventRules.UNRESTRICTED, Settings.DEFAULTS));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
