package com.caravel.adrollup.fuzzing;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQueryParser;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** A report request is parsed, or refused with a stable code. */
final class QueryTarget implements FuzzTarget {
  private static final String QUERY =
      """
      {"advertiser":7,"from":"2027-01-01T00:00:00+05:30","to":"2027-01-08T00:00:00Z",
       "time_zone":"Asia/Kolkata","group_by":["day","country"],"metrics":["clicks","ctr"],
       "filters":[{"any":[{"dimension":"device","op":"in","values":["phone"]},
                          {"not":{"dimension":"campaign","op":"not_in","values":[1,"2"]}}]}],
       "order_by":[{"field":"clicks","direction":"desc"}],"limit":100,"source":"raw"}
      """;

  @Override
  public List<byte[]> createSeeds() {
    return List.of(QUERY.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public boolean checkInput(byte[] input) {
    try {
      var _ = ReportQueryParser.parseQuery(ByteBuffer.wrap(input));
      return true;
    } catch (ServiceException e) {
      return false;
    }
  }
}
