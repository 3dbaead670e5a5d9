package com.caravel.adrollup.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.DeclaredValues;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.schema.SchemaRules;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The declared fields of the wide data set, which has 40 dimensions, 10 event types and 8 amounts
 * in all. Of its 28 declared dimensions, 15 follow from a built-in group and 13 are independent:
 * {@code page_url} has 10 million equally frequent values, and 90% of events have no {@code
 * deal_id}.
 */
public final class WideSchema {
  /** The share of the impressions that become events of a declared type. */
  private static final int DECLARED_TYPE_PERCENT = 30;

  private static final int PAGE_URL_COUNT = 10_000_000;
  private static final int DEAL_PERCENT = 10;

  private static final List<String> TYPE_NAMES =
      List.of(
          "viewable",
          "video_start",
          "video_quartile",
          "video_midpoint",
          "video_third_quartile",
          "video_complete",
          "engagement");
  private static final AliasSampler TYPE_SAMPLER = AliasSampler.createZipf(TYPE_NAMES.size(), 1.3);

  /** What determines a dimension's value, apart from chance. */
  private enum Parent {
    AD,
    PLACEMENT,
    REGION,
    CLIENT,
    NONE
  }

  /** A dimension whose values have ranks in [0, valueCount), and spread of them for one parent. */
  private static final class Column {
    final String name;
    final boolean isNumeric;
    final Parent parent;
    final int valueCount;
    final AliasSampler sampler;

    Column(String name, boolean isNumeric, Parent parent, int valueCount, int spread) {
      this.name = name;
      this.isNumeric = isNumeric;
      this.parent = parent;
      this.valueCount = valueCount;
      sampler = AliasSampler.createZipf(spread, 1);
    }

    Object getValue(int rank) {
      return isNumeric
          ? (Object) (1_000_003L * (rank + 1))
          : name.substring(0, 3) + "-" + Integer.toString(rank * 7919 + 1296, 36);
    }
  }

  private static final List<Column> COLUMNS =
      List.of(
          new Column("line_item", true, Parent.AD, 20_000, 1),
          new Column("creative_size", false, Parent.AD, 24, 1),
          new Column("product_category", false, Parent.AD, 400, 1),
          new Column("landing_domain", false, Parent.AD, 5_000, 1),
          new Column("exchange", false, Parent.PLACEMENT, 40, 3),
          new Column("site_category", false, Parent.PLACEMENT, 300, 1),
          new Column("app_bundle", false, Parent.PLACEMENT, 50_000, 1),
          new Column("slot_position", true, Parent.PLACEMENT, 12, 1),
          new Column("seller_id", true, Parent.PLACEMENT, 5_000, 2),
          new Column("city", false, Parent.REGION, 60_000, 25),
          new Column("metro", true, Parent.REGION, 2_000, 2),
          new Column("language", false, Parent.REGION, 80, 3),
          new Column("os_version", false, Parent.CLIENT, 120, 8),
          new Column("browser_version", false, Parent.CLIENT, 300, 12),
          new Column("device_model", false, Parent.CLIENT, 2_000, 200),
          createIndependent("audience_segment", false, 5_000),
          createIndependent("bid_strategy", false, 8),
          createIndependent("experiment", true, 64),
          createIndependent("connection", false, 5),
          createIndependent("carrier", false, 300),
          createIndependent("age_band", false, 8),
          createIndependent("gender", false, 3),
          createIndependent("frequency", true, 20),
          createIndependent("auction_type", false, 3),
          createIndependent("viewport", false, 200),
          createIndependent("data_center", false, 12),
          createIndependent("deal_id", false, 3_000));

  /** The schema, in which every field has been active since the epoch. */
  public static final Schema SCHEMA = SchemaRules.createSchema(createFile().toString(), 0);

  /** The declared dimensions with up to 5,000 values. */
  public static final List<String> DASHBOARD_DIMENSIONS =
      COLUMNS.stream()
          .filter(column -> column.valueCount <= 5_000)
          .map(column -> column.name)
          .toList();

  private WideSchema() {}

  /** Returns the file for {@code adrollup schema apply}. */
  public static ObjectNode createFile() {
    ObjectNode file = Json.MAPPER.createObjectNode();
    ObjectNode dimensions = file.putObject("dimensions");
    COLUMNS.forEach(
        column ->
            dimensions.putObject(column.name).put("type", column.isNumeric ? "integer" : "string"));
    dimensions.putObject("page_url").put("type", "string").put("rollup", false);
    ObjectNode types = file.putObject("event_types");
    TYPE_NAMES.forEach(name -> types.putObject(name).put("metric", name + "s"));
    ObjectNode amounts = file.putObject("amounts");
    Stream.of(
            "fee_micros",
            "bid_micros",
            "floor_micros",
            "data_cost_micros",
            "discount_micros",
            "view_time_ms")
        .forEach(name -> amounts.putObject(name).put("money", name.endsWith("_micros")));
    file.putObject("metrics")
        .put("viewability", "viewables / impressions")
        .put("margin_micros", "revenue_micros - cost_micros - fee_micros")
        .put("margin_percent", "100 * margin_micros / (revenue_micros + 2 * discount_micros)");
    return file;
  }

  /** Returns type, or for some impressions a declared type. */
  static EventType sampleType(EventType type, IndexedRandom random) {
    return type == EventType.IMPRESSION && random.nextBoolean(DECLARED_TYPE_PERCENT)
        ? EventType.fromCode(EventType.BUILT_IN_COUNT + TYPE_SAMPLER.sampleIndex(random.nextLong()))
        : type;
  }

  /** Returns the declared values of event, which are a function of its other fields. */
  static DeclaredValues sampleValues(GeneratedEvent event) {
    IndexedRandom random = new IndexedRandom(event.idHighBits(), event.idLowBits());
    byte[][] tuples = new byte[COLUMNS.size() + 1][];
    for (int index = 0; index < COLUMNS.size(); index++) {
      Column column = COLUMNS.get(index);
      long parent =
          switch (column.parent) {
            case AD -> event.ad().creative();
            case PLACEMENT -> event.placement().placement().hashCode();
            case REGION -> event.region().region().hashCode();
            case CLIENT -> Arrays.hashCode(event.client().json().bytes);
            case NONE -> 0;
          };
      int firstRank = new IndexedRandom(parent, index).nextInt(column.valueCount);
      Object value =
          column.getValue(
              (firstRank + column.sampler.sampleIndex(random.nextLong())) % column.valueCount);
      tuples[index] =
          value instanceof Long number
              ? Tuples.encodeDeclaredLong(number)
              : value.toString().getBytes(UTF_8);
    }
    if (!random.nextBoolean(DEAL_PERCENT)) {
      tuples[COLUMNS.size() - 1] = new byte[0];
    }
    IndexedRandom page = new IndexedRandom(0, random.nextInt(PAGE_URL_COUNT));
    tuples[COLUMNS.size()] =
        PageUrls.createUrl("site" + page.nextInt(PageUrls.PUBLISHER_COUNT) + ".example", page)
            .getBytes(UTF_8);
    long cost = event.costMicros();
    return DeclaredValues.of(
        tuples,
        new long[] {
          cost / 8,
          cost == 0 ? 0 : cost + random.nextInt(1_000),
          cost / 200 * 100,
          random.nextBoolean(5) ? 250 : 0,
          random.nextBoolean(1) ? -cost / 10 : 0,
          event.type().isDeclared() ? random.nextInt(30_000) : 0
        });
  }

  private static Column createIndependent(String name, boolean isNumeric, int valueCount) {
    return new Column(name, isNumeric, Parent.NONE, valueCount, valueCount);
  }
}
