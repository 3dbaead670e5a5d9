paths:
  /v1/query:
    post:
      operationId: runQuery
      summary: Answers a report, with its completeness.
      security: [{token: [report]}]
      parameters: [{$ref: "#/components/parameters/AllowPartial"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReportQuery"}}}
      responses:
        "200":
          description: The report. With CSV, the Adrollup-* headers carry its completeness.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Report"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/suggestions:
    post:
      operationId: suggestValues
      summary: Lists a dimension's values, those with the most impressions first.
      security: [{token: [report]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf: [{$ref: "#/components/schemas/EventSelection"}]
              required: [dimension]
              properties:
                dimension: {$ref: "#/components/schemas/Dimension"}
                search: {type: string}
                limit: {type: integer, minimum: 1, maximum: 1000, default: 20}
      responses:
        "200":
          description: The values.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/AnswerMetadata"}]
                required: [values]
                properties:
                  values: {type: array, items: {type: [string, integer]}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/time_zones:
    get:
      operationId: getTimeZones
      summary: Lists the time zones, or with name, one zone's offsets from 2000 to 2100.
      security: [{token: [report]}]
      parameters: [{name: name, in: query, schema: {type: string}}]
      responses:
        "200":
          description: Has time_zones without name, and the other optional fields with it.
          content:
            application/json:
              schema:
                type: object
                required: [zone_rules]
                properties:
                  zone_rules: {type: string}
                  time_zones: {type: array, items: {type: string}}
                  time_zone: {type: string}
                  now: {type: string, format: date-time}
                  today: {type: string, format: date}
                  offsets:
                    type: array
                    items:
                      type: object
                      required: [from_ms, offset_seconds]
                      additionalProperties: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries:
    get:
      operationId: listQueries
      summary: Lists the queries that this node is coordinating.
      security: [{token: [admin]}]
      responses:
        "200":
          description: The queries, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [queries]
                properties:
                  queries:
                    type: array
                    items:
                      type: object
                      required: [id, elapsed_ms, query]
                      properties:
                        id: {type: string}
                        elapsed_ms: {type: integer}
                        query: {$ref: "#/components/schemas/ReportQuery"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queries/{id}:
    delete:
      operationId: cancelQuery
      summary: Stops a query on every node. Its client receives query_cancelled.
      security: [{token: [admin]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: The query is cancelled.
          content: {application/json: {schema: {type: object, properties: {id: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}
components:
  parameters:
    AllowPartial:
      name: allow_partial
      in: query
      description: Omits the column completeness, which marks the rows of a partial file.
      schema: {type: boolean}
  schemas:
    Dimension:
      type: string
      description: A built-in name, or one from `GET /v1/schema`.
      examples: [advertiser, campaign, ad_group, creative, publisher, placement, country, region,
                 device, os, browser, ad_format, type, currency]
    Metric:
      type: string
      description: A built-in name, or one from `GET /v1/schema`.
      examples: [impressions, clicks, conversions, cost_micros, revenue_micros, ctr, cpc_micros,
                 cpm_micros, cpa_micros, conversion_rate, roas, events]
    RequestTime:
      type: [string, integer]
      description: >-
        An RFC 3339 time, epoch milliseconds, or a date or local time in time_zone. Reports and raw
        events also accept today, today-7d, now, now-1h and the like.
    Watermark: {type: [string, "null"], format: date-time}
    Filter:
      type: object
      description: Has exactly one of any, all and not, or else dimension, op and values or value.
      additionalProperties: false
      properties:
        any: {type: array, items: {$ref: "#/components/schemas/Filter"}}
        all: {type: array, items: {$ref: "#/components/schemas/Filter"}}
        not: {$ref: "#/components/schemas/Filter"}
        dimension:
          anyOf: [{$ref: "#/components/schemas/Dimension"}, {enum: [hour_of_day, day_of_week]}]
        op: {enum: [in, not_in, between, starts_with, ends_with, contains]}
        values: {type: array, items: {type: [string, integer]}}
        value: {type: [string, integer]}
        ignore_case: {type: boolean}
    EventSelection:
      type: object
      required: [from, to]
      properties:
        advertiser:
          type: [integer, string, array, "null"]
          items: {type: [integer, string]}
          description: Required unless the token has the scope billing or admin.
        from: {$ref: "#/components/schemas/RequestTime"}
        to: {$ref: "#/components/schemas/RequestTime"}
        time_zone: {type: string, default: UTC}
        filters: {type: array, items: {$ref: "#/components/schemas/Filter"}}
        require_complete: {type: boolean}
        require_closed: {type: boolean}
        min_watermark:
          anyOf: [{$ref: "#/components/schemas/LogPosition"}, {$ref: "#/components/schemas/RequestTime"}]
        integers_as_strings: {type: boolean}
    ReportQuery:
      allOf: [{$ref: "#/components/schemas/EventSelection"}]
      properties:
        group_by:
          type: array
          items:
            anyOf:
              - {$ref: "#/components/schemas/Dimension"}
              - {enum: [minute, quarter_hour, hour, day, week, month, quarter, year, hour_of_day, day_of_week]}
        metrics:
          type: array
          items:
            anyOf:
              - {$ref: "#/components/schemas/Metric"}
              - type: object
                description: Defines a metric by exactly one of formula and distinct.
                required: [name]
                properties:
                  name: {type: string}
                  formula: {type: string}
                  distinct: {$ref: "#/components/schemas/Dimension"}
        subtotals:
          type: array
          description: Further groupings, each a subset of group_by.
          items: {type: array, items: {type: string}}
        limit_per:
          type: object
          required: [keys, limit]
          properties:
            keys: {type: array, items: {type: string}}
            limit: {type: integer, minimum: 1}
            others: {type: boolean}
        having:
          type: array
          items:
            type: object
            required: [op, value]
            properties:
              metric: {type: string, description: A metric of the schema or of this request.}
              field: {type: string, description: A synonym of metric.}
              op: {enum: [gt, gte, lt, lte, eq, ne, ">", ">=", "<", "<=", "=", "==", "!="]}
              value: {type: [number, string]}
        order_by:
          type: array
          items:
            type: object
            required: [field]
            properties:
              field: {type: string, description: A metric or an element of group_by.}
              direction: {enum: [asc, desc]}
        limit: {type: integer, minimum: 1}
        offset: {type: integer, minimum: 0}
        row_count: {type: boolean}
        names: {type: boolean}
        week_start:
          enum: [monday, tuesday, wednesday, thursday, friday, saturday, sunday, 1, 2, 3, 4, 5, 6, 7]
        source: {enum: [auto, raw, shards]}
        totals: {type: boolean}
        compare:
          oneOf:
            - {const: previous_period}
            - {$ref: "#/components/schemas/TimeRange"}
    TimeRange:
      type: object
      required: [from, to]
      properties:
        from: {$ref: "#/components/schemas/RequestTime"}
        to: {$ref: "#/components/schemas/RequestTime"}
    ReportRow:
      type: object
      description: The keys and metrics by name. Sums are exact and may exceed 64 bits.
      properties:
        previous: {type: object, additionalProperties: {type: [string, number, "null"]}}
      additionalProperties: {type: [string, number, "null"]}
    Report:
      allOf: [{$ref: "#/components/schemas/AnswerMetadata"}]
      required: [rows]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/ReportRow"}}
        others: {type: array, items: {$ref: "#/components/schemas/ReportRow"}}
        subtotals: {type: array, items: {$ref: "#/components/schemas/ReportRow"}}
        totals: {$ref: "#/components/schemas/ReportRow"}
        comparison: {$ref: "#/components/schemas/Comparison"}
        row_count: {type: integer, description: The number of rows before offset and limit.}
        declared_after_start:
          type: array
          description: The fields of the request that were declared after the start of its range.
          items:
            type: object
            required: [field, declared_at]
            properties:
              field: {type: string}
              declared_at: {type: string, format: date-time}
    Comparison:
      allOf: [{$ref: "#/components/schemas/TimeRange"}]
      required: [unmatched]
      properties:
        shift:
          type: object
          required: [unit, amount]
          properties:
            unit: {enum: [months, days, milliseconds]}
            amount: {type: integer}
        unmatched:
          type: array
          description: The times that are in no time bucket, with their metrics.
          items:
            allOf: [{$ref: "#/components/schemas/TimeRange"}, {$ref: "#/components/schemas/ReportRow"}]
    ResolvedRange:
      allOf: [{$ref: "#/components/schemas/TimeRange"}]
      required: [time_zone, zone_rules]
      properties:
        time_zone: {type: string}
        zone_rules: {type: string, description: The version of the IANA rules.}
    AnswerMetadata:
      type: object
      required: [range, truncated, completeness, stats]
      properties:
        range: {$ref: "#/components/schemas/ResolvedRange"}
        truncated: {type: boolean}
        completeness: {$ref: "#/components/schemas/Completeness"}
        stats: {$ref: "#/components/schemas/ReportStats"}
    ReportStats:
      type: object
      required: [elapsed_ms, raw_rows_scanned, rollup_rows_scanned, serving_rows_scanned, stores_scanned]
      additionalProperties: {type: integer}
    Completeness:
      type: object
      required: [status, watermark, closed_before, sites]
      properties:
        status: {enum: [complete, current, partial]}
        watermark: {$ref: "#/components/schemas/Watermark"}
        closed_before: {$ref: "#/components/schemas/Watermark"}
        sites:
          type: array
          items:
            type: object
            required: [site, watermark, delayed]
            properties:
              site: {type: string}
              watermark: {$ref: "#/components/schemas/Watermark"}
              delayed: {type: boolean}
        data_loss:
          type: array
          description: The log ranges, intervals and groups that an operator has declared lost. Absent if there are none.
          items:
            type: object
            required: [site, group, ranges, whole_group, watermark, declared_at, reason]
