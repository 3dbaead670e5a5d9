package com.caravel.adrollup.server.http;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An element of a header such as Accept, with its quality from 0 to 1. */
record WeightedValue(String value, double quality) {
  private static final Pattern QUALITY = Pattern.compile("(?i);\\s*q=(\\d?\\.?\\d{1,3})");

  /** Returns the values of header without parameters, by descending quality and without 0. */
  static List<String> listAccepted(String header) {
    return Arrays.stream(header.split(",", -1))
        .map(WeightedValue::parseElement)
        .filter(element -> element.quality() > 0)
        .sorted(Comparator.comparingDouble(WeightedValue::quality).reversed())
        .map(WeightedValue::value)
        .toList();
  }

  private static WeightedValue parseElement(String text) {
    Matcher quality = QUALITY.matcher(text);
    return new WeightedValue(
        text.split(";", 2)[0].strip().toLowerCase(Locale.ROOT),
        quality.find() ? Double.parseDouble(quality.group(1)) : 1);
  }
}
