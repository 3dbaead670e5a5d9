package com.caravel.adrollup.serving.dictionary;

import java.util.Map;
import java.util.Objects;

/** One dictionary for several tables, and its code of each of their codes. Immutable. */
public record MergedDictionary(
    TupleDictionary dictionary, Map<StoredDictionary, Translation> translations) {
  public Translation getTranslation(StoredDictionary member) {
    return Objects.requireNonNull(translations.get(member));
  }
}
