package com.caravel.adrollup.server.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.caravel.adrollup.log.ClockReading;
import com.caravel.adrollup.log.ClockReading.Agreement;
import com.caravel.adrollup.model.error.ServiceException;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockCheckTest {
  @ParameterizedTest
  @CsvSource({
    "WRONG,event_too_late,clock_skew",
    "WRONG,missing_field,clock_skew",
    "UNCONFIRMED,event_too_late,clock_skew",
    "UNCONFIRMED,event_in_future,clock_skew",
    "UNCONFIRMED,missing_field,''",
    "CONFIRMED,event_too_late,''"
  })
  void rejectionByTimeNeedsAConfirmedClock(
      Agreement agreement, String rejectionCode, String expectedCode) {
    ServiceException error =
        catchThrowableOfType(
            ServiceException.class,
            () ->
                ClockCheck.checkClock(
                    "east-1", new ClockReading(0, 0, agreement), Set.of(rejectionCode)));
    assertThat(error == null ? "" : error.getCode()).isEqualTo(expectedCode);
  }
}
