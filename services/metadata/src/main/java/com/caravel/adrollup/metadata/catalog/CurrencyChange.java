package com.caravel.adrollup.metadata.catalog;

import com.caravel.adrollup.model.query.RequestValue;

/** What an upload says about the currencies that it changes or removes. */
public sealed interface CurrencyChange {
  /** The upload may change no currency. */
  record None() implements CurrencyChange {}

  /**
   * The stored currency was wrong: its unbilled amounts take the new one, unconverted. Those before
   * a dated change keep theirs.
   */
  record Relabel() implements CurrencyChange {}

  /**
   * Events before time keep their currency.
   *
   * @param time an instant, or a date in the zone that each advertiser had before the upload
   */
  record From(RequestValue time) implements CurrencyChange {}
}
