package com.caravel.adrollup.fuzzing;

import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.ingest.IngestParser;
import com.caravel.adrollup.ingest.IngestRequest;
import com.caravel.adrollup.ingest.IngestResult;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.Settings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/**
 * A request body is refused with a stable code, or gives batches that decode to the accepted number
 * of valid events. The input's first byte selects the format.
 */
final class EventsTarget implements FuzzTarget {
  private static final List<String> CONTENT_TYPES =
      List.of("application/x-ndjson", "application/json", "text/csv");
  private static final String EVENT =
      """
      {"event_id":"0af3","event_time":"2027-01-01T05:30:00.5+05:30","type":"click","advertiser":"7",\
      "campaign":1,"country":"\\u00e9","cost_micros":-12,"revision":1,"void":true,"os":null}
      """;
  private static final String CSV =
      "Event Id;event_time;type;advertiser;publisher\r\na;2027-01-01 10:00:00Z;Click;7;\"x\n\"\"y\"\r\nb;1800000000000;impression;8;\r\n";

  @Override
  public List<byte[]> createSeeds() {
    return Stream.of("\0" + EVENT + EVENT, "\1[" + EVENT + "," + EVENT + "]", "\2" + CSV)
        .map(text -> text.getBytes(StandardCharsets.UTF_8))
        .toList();
  }

  @Override
  public boolean checkInput(byte[] input) {
    InputStream body = new ByteArrayInputStream(input);
    try {
      String contentType = CONTENT_TYPES.get(Math.floorMod(body.read(), CONTENT_TYPES.size()));
      IngestResult result =
          IngestParser.parse(
              body,
              IngestRequest.fromHeaders(
                  contentType,
                  null,
                  ReadOptions.DEFAULTS,
                  EventRules.UNRESTRICTED,
                  Settings.DEFAULTS));
      Samples.checkEqual(
          result.acceptedCount(),
          result.batches().stream()
              .mapToInt(batch -> BatchCodec.decode(batch.bytes()).toEvents().size())
              .sum());
      return result.rejectedCount() == 0;
    } catch (ServiceException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
