package com.caravel.adrollup.workload;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/** Creates URLs of articles: a domain, words of a title, and an id of 8 hexadecimal digits. */
final class PageUrls {
  static final int PUBLISHER_COUNT = 1_000_000;
  static final int PAGES_PER_PUBLISHER = 20;

  private static final int URL_LENGTH = 90;
  private static final int WORD_COUNT = 20_000;
  private static final AliasSampler WORD_SAMPLER = AliasSampler.createZipf(WORD_COUNT, 1);
  private static final List<String> WORDS =
      IntStream.range(0, WORD_COUNT).mapToObj(PageUrls::createWord).toList();

  private PageUrls() {}

  static String createUrl(String domain, IndexedRandom random) {
    String id = "-" + HexFormat.of().toHexDigits((int) random.nextLong());
    StringBuilder url = new StringBuilder("https://www.").append(domain);
    for (int index = 0; url.length() < URL_LENGTH - id.length(); index++) {
      url.append(index < 2 ? '/' : '-')
          .append(WORDS.get(WORD_SAMPLER.sampleIndex(random.nextLong())));
    }
    return url.substring(0, URL_LENGTH - id.length()) + id;
  }

  private static String createWord(int index) {
    IndexedRandom random = new IndexedRandom(0, index);
    StringBuilder word = new StringBuilder();
    for (int length = 3 + random.nextInt(7); word.length() < length; ) {
      String letters = word.length() % 2 == 0 ? "bcdfghklmnprstvw" : "aeiou";
      word.append(letters.charAt(random.nextInt(letters.length())));
    }
    return word.toString();
  }
}
