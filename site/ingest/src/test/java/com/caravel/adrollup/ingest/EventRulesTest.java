package com.caravel.adrollup.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Settings;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class EventRulesTest {
  @Test
  void rejectsAnAdvertiserWhileItsPurgeIsBeingChecked() {
    long nowMs = Instant.parse("2026-03-01T00:00:00Z").toEpochMilli();
    Event event = Event.builder("a", nowMs, EventType.CLICK, 7).build();
    Settings purging =
        RetentionSettings.addId(Settings.DEFAULTS, RetentionSettings.PURGING_ADVERTISERS, 7);
    Settings cancelled = RetentionState.applyTransition(purging, state -> state.abortPurge(7));

    assertThat(EventRules.create(purging, true, nowMs).findError(1, event).code())
        .isEqualTo("advertiser_purged");
    assertThat(EventRules.create(cancelled, true, nowMs).findError(1, event)).isNull();
  }

  @Test
  void rejectsOnlyTheLiveEventsOfAClosedPeriod() {
    long nowMs = Instant.parse("2026-03-01T00:00:00Z").toEpochMilli();
    long timeMs = nowMs - 60_000;
    Event event = Event.builder("a", timeMs, EventType.CLICK, 7).build();
    EventRules live = EventRules.create(Settings.DEFAULTS, false, nowMs);
    EventRules backfill = EventRules.create(Settings.DEFAULTS, true, nowMs);

    assertThat(live.withCurrentTime(nowMs, timeMs + 1).findError(1, event))
        .extracting(LineError::code)
        .isEqualTo("event_too_late");
    assertThat(live.withCurrentTime(nowMs, timeMs).findError(1, event)).isNull();
    assertThat(backfill.withCurrentTime(nowMs, timeMs + 1).findError(1, event)).isNull();
  }
}
