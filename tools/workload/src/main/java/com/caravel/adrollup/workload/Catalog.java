package com.caravel.adrollup.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.schema.Schema;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The seeded population of advertisers, ads, placements, regions and clients from which events and
 * queries are drawn. Thread-safe.
 *
 * <p>One advertiser has 30% of the traffic and 4,000 creatives in 200 campaigns; 2,999 share the
 * rest (Zipf 1.0). There are 100,000 publishers (Zipf 1.1) of 5 placements, 200 countries (Zipf
 * 1.3) of 20 regions, and 60 combinations of device, OS and browser.
 */
public final class Catalog {
  public static final int ADVERTISER_COUNT = 3_000;

  /** Includes zones with DST, with 30- and 45-minute offsets, and with a 30-minute DST shift. */
  public static final List<String> TIME_ZONES =
      List.of(
          "America/New_York",
          "UTC",
          "America/Los_Angeles",
          "Europe/London",
          "Europe/Berlin",
          "Asia/Tokyo",
          "Asia/Kolkata",
          "Asia/Kathmandu",
          "America/St_Johns",
          "America/Santiago",
          "Australia/Adelaide",
          "Australia/Lord_Howe",
          "Pacific/Chatham");

  private static final double LARGE_ADVERTISER_SHARE = 0.3;
  private static final int LARGE_CREATIVE_COUNT = 4_000;
  private static final int MIN_CREATIVE_COUNT = 12;
  private static final int CREATIVES_PER_CAMPAIGN = 20;
  private static final int AD_GROUPS_PER_CAMPAIGN = 4;
  private static final int PUBLISHER_COUNT = 100_000;
  private static final double PUBLISHER_EXPONENT = 1.1;
  private static final int COUNTRY_COUNT = 200;
  private static final int REGIONS_PER_COUNTRY = 20;
  private static final int HOME_COUNTRY_PERCENT = 80;
  private static final List<String> POSITIONS = List.of("top", "side", "feed", "footer", "player");
  private static final List<String> DOMAIN_PREFIXES =
      List.of("news", "sport", "games", "video", "shop", "m\u00e9t\u00e9o", "travel");
  private static final List<String> AD_FORMATS =
      List.of("banner", "video", "native", "interstitial", "audio");

  /** An ad with the same fields preformatted as JSON members, as in the other tuples. */
  record Ad(
      long advertiser,
      long campaign,
      long adGroup,
      long creative,
      String adFormat,
      int baseCostMicros,
      JsonFragment json) {}

  record Placement(String publisher, String placement, int homeCountryIndex, JsonFragment json) {}

  record Region(String country, String region, JsonFragment json) {}

  record Client(String device, String os, String browser, JsonFragment json) {}

  /** UTF-8 members of a JSON object, each preceded by a comma. Values need no escaping. */
  static final class JsonFragment {
    final byte[] bytes;

    JsonFragment(Object... namesAndValues) {
      StringBuilder text = new StringBuilder();
      for (int index = 0; index < namesAndValues.length; index += 2) {
        String quote = namesAndValues[index + 1] instanceof String ? "\"" : "";
        text.append(",\"").append(namesAndValues[index]).append("\":");
        text.append(quote).append(namesAndValues[index + 1]).append(quote);
      }
      bytes = text.toString().getBytes(UTF_8);
    }
  }

  private record Advertiser(List<Ad> ads, AliasSampler adSampler) {}

  private static final double[] ADVERTISER_WEIGHTS = computeAdvertiserWeights();
  private static final AliasSampler ADVERTISER_SAMPLER =
      new AliasSampler(ADVERTISER_WEIGHTS.clone());
  private static final AliasSampler PUBLISHER_SAMPLER = new AliasSampler(weighPublishers(1));
  private static final AliasSampler COUNTRY_SAMPLER = AliasSampler.createZipf(COUNTRY_COUNT, 1.3);
  private static final AliasSampler REGION_SAMPLER =
      AliasSampler.createZipf(REGIONS_PER_COUNTRY, 1);
  private static final List<Region> REGIONS =
      IntStream.range(0, COUNTRY_COUNT * REGIONS_PER_COUNTRY)
          .mapToObj(Catalog::createRegion)
          .toList();
  private static final List<Client> CLIENTS = createClients();
  private static final AliasSampler CLIENT_SAMPLER = AliasSampler.createZipf(CLIENTS.size(), 1.2);

  private final long seed;
  private final boolean hasPageUrls;
  private final boolean isWide;
  private final int sliceStep;
  private final AliasSampler publisherSampler;
  // Both caches are filled without locking: entries are immutable and a pure function of the index.
  private final @Nullable Advertiser[] advertisers = new Advertiser[ADVERTISER_COUNT];
  private final @Nullable Placement[] placements =
      new Placement[PUBLISHER_COUNT * POSITIONS.size()];

  public Catalog(long seed) {
    this(seed, /* hasPageUrls= */ false);
  }

  /** With hasPageUrls, placements are 20 million equally frequent URLs of a million publishers. */
  public Catalog(long seed, boolean hasPageUrls) {
    this(seed, hasPageUrls, 1);
  }

  /**
   * Creates a slice, which has only every {@code sliceStep}-th campaign and publisher. With {@link
   * #getSliceShare} of the events, its keys repeat as often as those of the whole catalog.
   */
  public Catalog(long seed, boolean hasPageUrls, int sliceStep) {
    this(seed, hasPageUrls, sliceStep, /* isWide= */ false);
  }

  private Catalog(long seed, boolean hasPageUrls, int sliceStep, boolean isWide) {
    this.isWide = isWide;
    this.sliceStep = sliceStep;
    publisherSampler =
        sliceStep == 1 ? PUBLISHER_SAMPLER : new AliasSampler(weighPublishers(sliceStep));
    this.seed = seed;
    this.hasPageUrls = hasPageUrls;
  }

  /** Returns this catalog for events that also have the fields of {@link WideSchema}. */
  public Catalog withWideSchema() {
    return new Catalog(seed, hasPageUrls, sliceStep, /* isWide= */ true);
  }

  public Schema getSchema() {
    return isWide ? WideSchema.SCHEMA : Schema.BUILT_IN;
  }

  boolean isWide() {
    return isWide;
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the id of the advertiser with the given traffic rank; rank 0 is the large one. */
  public long getAdvertiserId(int rank) {
    return new IndexedRandom(seed + 1, rank).nextLong() >>> 1;
  }

  /** Returns the share of all events that the advertiser with the given rank has. */
  public static double getTrafficShare(int rank) {
    return LARGE_ADVERTISER_SHARE * ADVERTISER_WEIGHTS[rank] / ADVERTISER_WEIGHTS[0];
  }

  /** Returns the share of an advertiser's events that this slice has. */
  public double getSliceShare(int rank) {
    double publisherShare =
        hasPageUrls
            ? 1.0 / sliceStep
            : Arrays.stream(weighPublishers(sliceStep)).sum()
                / Arrays.stream(weighPublishers(1)).sum();
    return publisherShare
        * Arrays.stream(weighCreatives(rank, sliceStep)).sum()
        / Arrays.stream(weighCreatives(rank, 1)).sum();
  }

  /** Returns the zone in which the advertiser with the given rank reads its dashboards. */
  public ZoneId getTimeZone(int rank) {
    return ZoneId.of(TIME_ZONES.get(rank % TIME_ZONES.size()));
  }

  /** Returns the sorted values of country, region, device, os, browser or ad_format. */
  public static List<String> listValues(String dimension) {
    Stream<String> values =
        switch (dimension) {
          case "country" -> REGIONS.stream().map(Region::country);
          case "region" -> REGIONS.stream().map(Region::region);
          case "device" -> CLIENTS.stream().map(Client::device);
          case "os" -> CLIENTS.stream().map(Client::os);
          case "browser" -> CLIENTS.stream().map(Client::browser);
          case "ad_format" -> AD_FORMATS.stream();
          default ->
              throw new IllegalArgumentException(
                  "dimension=%s has no closed set of values".formatted(dimension));
        };
    return values.distinct().sorted().toList();
  }

  int sampleAdvertiserRank(IndexedRandom random) {
    return ADVERTISER_SAMPLER.sampleIndex(random.nextLong());
  }

  Ad sampleAd(int advertiserRank, IndexedRandom random) {
    Advertiser advertiser = advertisers[advertiserRank];
    if (advertiser == null) {
      advertiser = createAdvertiser(advertiserRank);
      advertisers[advertiserRank] = advertiser;
    }
    return advertiser.ads().get(advertiser.adSampler().sampleIndex(random.nextLong()));
  }

  Placement samplePlacement(IndexedRandom random) {
    if (hasPageUrls) {
      int pageIndex =
          random.nextInt(PageUrls.PUBLISHER_COUNT / sliceStep * PageUrls.PAGES_PER_PUBLISHER);
      return createPlacement(
          pageIndex / PageUrls.PAGES_PER_PUBLISHER,
          name -> PageUrls.createUrl(name + ".example", new IndexedRandom(seed + 3, pageIndex)));
    }
    int publisherIndex =
        publisherSampler.sampleIndex(random.nextLong()) * sliceStep + sliceStep / 2;
    int positionIndex = random.nextInt(POSITIONS.size());
    int index = publisherIndex * POSITIONS.size() + positionIndex;
    Placement placement = placements[index];
    if (placement == null) {
      placement =
          createPlacement(publisherIndex, name -> name + "/" + POSITIONS.get(positionIndex));
      placements[index] = placement;
    }
    return placement;
  }

  Region sampleRegion(Placement placement, IndexedRandom random) {
    int countryIndex =
        random.nextBoolean(HOME_COUNTRY_PERCENT)
            ? placement.homeCountryIndex()
            : COUNTRY_SAMPLER.sampleIndex(random.nextLong());
    return REGIONS.get(
        countryIndex * REGIONS_PER_COUNTRY + REGION_SAMPLER.sampleIndex(random.nextLong()));
  }

  Client sampleClient(IndexedRandom random) {
    return CLIENTS.get(CLIENT_SAMPLER.sampleIndex(random.nextLong()));
  }

  private Advertiser createAdvertiser(int rank) {
    long advertiser = getAdvertiserId(rank);
    int campaignCount = countCampaigns(rank);
    List<Ad> ads = new ArrayList<>();
    for (int index : listCreatives(rank, sliceStep)) {
      IndexedRandom random = new IndexedRandom(advertiser, index);
      long campaign = IndexedRandom.mixBits(advertiser + index % campaignCount) >>> 1;
      long adGroup = IndexedRandom.mixBits(campaign + random.nextInt(AD_GROUPS_PER_CAMPAIGN)) >>> 1;
      long creative = random.nextLong() >>> 1;
      String format = random.nextElement(AD_FORMATS);
      JsonFragment json =
          new JsonFragment(
              "advertiser",
              advertiser,
              "campaign",
              campaign,
              "ad_group",
              adGroup,
              "creative",
              creative,
              "ad_format",
              format);
      ads.add(
          new Ad(
              advertiser, campaign, adGroup, creative, format, 200 + random.nextInt(2_000), json));
    }
    return new Advertiser(ads, new AliasSampler(weighCreatives(rank, sliceStep)));
  }

  private static int countCreatives(int rank) {
    return Math.max(MIN_CREATIVE_COUNT, LARGE_CREATIVE_COUNT / (rank + 1));
  }

  private static int countCampaigns(int rank) {
    return Math.max(2, countCreatives(rank) / CREATIVES_PER_CAMPAIGN);
  }

  /** Returns the traffic ranks of the creatives of every step-th campaign, or of at least one. */
  private static int[] listCreatives(int rank, int step) {
    int campaignStep = Math.min(step, countCampaigns(rank));
    return IntStream.range(0, countCreatives(rank))
        .filter(index -> index % countCampaigns(rank) % campaignStep == campaignStep / 2)
        .toArray();
  }

  private static double[] weighCreatives(int rank, int step) {
    return Arrays.stream(listCreatives(rank, step))
        .mapToDouble(index -> StrictMath.pow(index + 1, -1))
        .toArray();
  }

  private static double[] weighPublishers(int step) {
    return IntStream.range(0, PUBLISHER_COUNT / step)
        .mapToDouble(index -> StrictMath.pow(index * step + step / 2 + 1, -PUBLISHER_EXPONENT))
        .toArray();
  }

  private Placement createPlacement(int publisherIndex, UnaryOperator<String> placementFactory) {
    IndexedRandom random = new IndexedRandom(seed + 2, publisherIndex);
    // The multiplier is coprime to the modulus, so names are distinct and unrelated to rank.
    String name = random.nextElement(DOMAIN_PREFIXES) + (publisherIndex + 1) * 611_953L % 1_000_003;
    String publisher = name + ".example";
    String placement = placementFactory.apply(name);
    return new Placement(
        publisher,
        placement,
        COUNTRY_SAMPLER.sampleIndex(random.nextLong()),
        new JsonFragment("publisher", publisher, "placement", placement));
  }

  private static Region createRegion(int index) {
    int letters = (index / REGIONS_PER_COUNTRY * 227 + 538) % (26 * 26);
    String country =
        Character.toString('A' + letters / 26) + Character.toString('A' + letters % 26);
    String region = country + "-" + (index % REGIONS_PER_COUNTRY + 1);
    return new Region(country, region, new JsonFragment("country", country, "region", region));
  }

  private static List<Client> createClients() {
    List<String> devices = List.of("phone", "desktop", "tablet", "tv");
    List<String> systems = List.of("android", "windows", "ios", "macos", "linux");
    List<String> browsers = List.of("chrome", "safari", "firefox");
    List<Client> clients = new ArrayList<>();
    // The list sizes are pairwise coprime, so every index gives a different combination.
    for (int index = 0; index < devices.size() * systems.size() * browsers.size(); index++) {
      String device = devices.get(index % devices.size());
      String os = systems.get(index % systems.size());
      String browser = browsers.get(index % browsers.size());
      clients.add(
          new Client(
              device,
              os,
              browser,
              new JsonFragment("device", device, "os", os, "browser", browser)));
    }
    return clients;
  }

  private static double[] computeAdvertiserWeights() {
    double[] weights = new double[ADVERTISER_COUNT];
    for (int rank = 1; rank < ADVERTISER_COUNT; rank++) {
      weights[rank] = 1.0 / rank;
      weights[0] += weights[rank] * LARGE_ADVERTISER_SHARE / (1 - LARGE_ADVERTISER_SHARE);
    }
    return weights;
  }
}
