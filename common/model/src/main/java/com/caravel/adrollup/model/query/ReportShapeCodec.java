package com.caravel.adrollup.model.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads and writes the request fields {@code subtotals} and {@code limit_per}. */
final class ReportShapeCodec {
  private ReportShapeCodec() {}

  static ReportShape parseShape(RequestValue request, List<GroupKey> groupBy) {
    RequestValue subtotals = request.getField("subtotals");
    List<List<GroupKey>> groupings = subtotals.mapElements(keys -> parseSubset(keys, groupBy));
    if (groupings.size() > QueryLimits.MAX_SUBTOTALS
        || Set.copyOf(groupings).size() < groupings.size()) {
      throw subtotals.createMismatchError(
          "at most %d groupings, each once".formatted(QueryLimits.MAX_SUBTOTALS));
    }
    RequestValue limitPer = request.getField("limit_per");
    if (!limitPer.isPresent()) {
      return new ReportShape(groupings, null);
    }
    limitPer.checkFields(List.of("keys", "limit", "others"));
    return new ReportShape(
        groupings,
        new ReportShape.PartitionLimit(
            parseSubset(limitPer.getField("keys"), groupBy),
            Math.clamp(limitPer.getField("limit").asInteger(1), 1, ReportQuery.NO_LIMIT),
            limitPer.getField("others").asFlag()));
  }

  /** Refuses a distinct count in the row of others, whose groups' values can overlap. */
  static void checkMetrics(RequestValue request, ReportQuery query) {
    ReportShape.PartitionLimit limitPer = query.options().shape().limitPer();
    if (limitPer != null
        && limitPer.others()
        && query.metrics().stream().anyMatch(Metric::isDistinctCount)) {
      throw request
          .getField("limit_per")
          .getField("others")
          .createMismatchError("false, because 'metrics' has a distinct count; use 'subtotals'");
    }
  }

  static void writeShape(ReportShape shape, ObjectNode request) {
    for (List<GroupKey> keys : shape.subtotals()) {
      ReportQueryWriter.writeNames(keys, request.withArrayProperty("subtotals").addArray());
    }
    if (shape.limitPer() != null) {
      ReportQueryWriter.writeNames(
          shape.limitPer().keys(),
          request
              .putObject("limit_per")
              .put("limit", shape.limitPer().limit())
              .put("others", shape.limitPer().others())
              .putArray("keys"));
    }
  }

  private static List<GroupKey> parseSubset(RequestValue names, List<GroupKey> groupBy) {
    Map<String, GroupKey> keysByName = FieldNames.indexByName(groupBy, GroupKey::getFieldName);
    List<GroupKey> keys = names.mapElements(name -> name.asChoice(keysByName));
    List<GroupKey> subset = groupBy.stream().filter(keys::contains).toList();
    if (!names.node().isArray() || subset.size() < keys.size() || subset.equals(groupBy)) {
      throw names.createMismatchError("a list of some but not all keys of 'group_by', each once");
    }
    return subset;
  }
}
