-- Run with DuckDB to write events.parquet.
COPY (
  SELECT
    '123e4567-e89b-12d3-a456-426614174000'::UUID AS "Event Id",
    ['a', 'b'] AS tags,
    '2027-01-15 08:00:00.0009+00'::TIMESTAMPTZ AS utc_time,
    '2027-01-15 09:00:00'::TIMESTAMP AS local_time,
    '2027-01-15 09:00:00.000000009'::TIMESTAMP_NS AS local_nanos,
    1800000000000 AS epoch_ms,
    'click' AS type,
    7::UBIGINT AS advertiser,
    campaign::DOUBLE AS campaign,
    NULL::BIGINT AS creative,
    '北京' AS country,
    4000000000::UINTEGER AS cost_micros,
    revenue::DECIMAL(18, 2) AS revenue_micros,
    false AS void
  FROM (VALUES (12, 150), (1.2e17, 150), (12, 1.5)) AS source (campaign, revenue)
) TO 'events.parquet' (COMPRESSION snappy);
