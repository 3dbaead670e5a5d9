paths:
  /v1/raw/events:
    post:
      operationId: listRawEvents
      summary: Pages through the events behind a figure, or looks up an event_id.
      security: [{token: [report]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RawRequest"}}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/RawPage"}]
                required: [events]
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/RawEvent"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/raw/export:
    post:
      operationId: exportRawEvents
      summary: Streams all matching events of one snapshot as a Parquet file.
      security: [{token: [report]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RawSelection"}}}
      responses:
        "200":
          description: The file. Its metadata and the Adrollup-* headers carry its completeness.
          content: {application/vnd.apache.parquet: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/changes:
    get:
      operationId: listChanges
      summary: Lists the advertisers and UTC hours whose figures may have changed since a cursor.
      security: [{token: [report]}]
      parameters:
        - {name: cursor, in: query, schema: {type: string}, description: Omit it to get the current cursor.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100000, default: 100000}}
        - {name: min_watermark, in: query, schema: {type: string}}
        - {name: integers_as_strings, in: query, schema: {type: boolean}}
      responses:
        "200":
          description: One page, which ends with the hour in which it reaches the limit.
          content:
            application/json:
              schema:
                type: object
                required: [changes, purged_advertisers, raw_expired_before, expired_before, cursor,
                           has_more, min_watermark, completeness]
                properties:
                  changes:
                    type: array
                    items:
                      type: object
                      required: [advertiser, hour]
                      properties:
                        advertiser: {type: [integer, string]}
                        hour: {type: string, format: date-time}
                  purged_advertisers: {type: array, items: {type: [integer, string]}}
                  raw_expired_before: {type: [string, "null"], format: date-time}
                  expired_before: {type: [string, "null"], format: date-time}
                  cursor: {type: string}
                  has_more: {type: boolean}
                  min_watermark: {type: string, description: Pass it in the queries for these changes.}
                  completeness: {$ref: "#/components/schemas/Completeness"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/raw/conflicts:
    post:
      operationId: listConflicts
      summary: Lists differing bodies of one identity and revision.
      security: [{token: [report]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RawRequest"}}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/RawPage"}]
                required: [conflicts]
                properties:
                  conflicts: {type: array, items: {$ref: "#/components/schemas/EventConflict"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/raw/revisions:
    post:
      operationId: listRevisions
      summary: Lists events with their earlier revisions and other superseded bodies.
      security: [{token: [report]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RawRequest"}}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/RawPage"}]
                required: [revisions]
                properties:
                  revisions: {type: array, items: {$ref: "#/components/schemas/EventHistory"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/raw/repeated_ids:
    post:
      operationId: listRepeatedIds
      summary: Lists event ids that were used at several times.
      security: [{token: [report]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RawRequest"}}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/RawPage"}]
                required: [repeated_ids]
                properties:
                  repeated_ids: {type: array, items: {$ref: "#/components/schemas/RepeatedId"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reports:
    post:
      operationId: submitReport
      summary: Starts an asynchronous report.
      security: [{token: [report]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReportQuery"}}}
      responses:
        "202": {$ref: "#/components/responses/AsyncReportStatus"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reports/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getReport
      summary: Returns a report's status, and starts it again if its run was lost.
      security: [{token: [report]}]
      responses:
        "200": {$ref: "#/components/responses/AsyncReportStatus"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelReport
      summary: Stops a report and deletes its rows.
      security: [{token: [report]}]
      responses:
        "200": {$ref: "#/components/responses/AsyncReportStatus"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reports/{id}/rows:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getReportRows
      summary: Returns one page of a succeeded report.
      security: [{token: [report]}]
      parameters:
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 50000, default: 1000}}
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Report"}]
                required: [next_cursor]
                properties:
                  next_cursor: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reports/{id}/download:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      operationId: downloadReport
      summary: Returns all rows of a succeeded report.
      security: [{token: [report]}]
      parameters:
        - {name: format, in: query, schema: {enum: [csv, ndjson, parquet, xlsx]}}
        - {$ref: "#/components/parameters/AllowPartial"}
        - {name: run_id, in: query, schema: {type: string}}
        - name: order_by_name
          in: query
          description: A key such as campaign or campaign:desc, by whose catalog names the rows are ordered.
          schema: {type: string}
        - name: null_missing_dates
          in: query
          description: Leaves the previous values empty in a time bucket with a date that the compared month lacks.
          schema: {type: boolean}
      responses:
        "200":
          description: The file. The Adrollup-* headers carry its completeness.
          content:
            text/csv: {}
            application/x-ndjson: {}
            application/vnd.apache.parquet: {}
            application/vnd.openxmlformats-officedocument.spreadsheetml.sheet: {}
        default: {$ref: "#/components/responses/Problem"}
components:
  responses:
    AsyncReportStatus:
      description: The report's status.
      content:
        application/json:
          schema:
            type: object
            required: [id, state, progress, run_id, submitted_at, expires_at]
            properties:
              id: {type: string}
              state: {enum: [queued, running, succeeded, failed, cancelled]}
              progress: {type: number, minimum: 0, maximum: 1}
              run_id: {type: [string, "null"]}
              submitted_at: {type: string, format: date-time}
              expires_at: {type: string, format: date-time}
              row_count: {type: integer}
              total_row_count: {type: integer, description: The number of rows before offset and limit.}
              range: {$ref: "#/components/schemas/ResolvedRange"}
              totals: {$ref: "#/components/schemas/ReportRow"}
              comparison: {$ref: "#/components/schemas/Comparison"}
              truncated: {type: boolean}
              completeness: {$ref: "#/components/schemas/Completeness"}
              stats: {$ref: "#/components/schemas/ReportStats"}
              error: {type: object, required: [code, detail]}
  schemas:
    RawSelection:
      allOf: [{$ref: "#/components/schemas/EventSelection"}]
      properties:
        type: {type: string, examples: [impression, click, conversion], description: A built-in or declared type.}
        event_id: {type: string}
        event_ids: {type: array, maxItems: 10000, items: {type: string}}
        identities:
          type: array
          maxItems: 10000
          items: {type: object, required: [advertiser, type, event_time, event_id]}
        hour_of_day: {type: integer, minimum: 0, maximum: 23}
        day_of_week: {type: integer, minimum: 1, maximum: 7}
        include_void: {type: boolean}
        include_retired: {type: boolean, description: Treats the retired fields of the schema as active.}
    RawRequest:
      allOf: [{$ref: "#/components/schemas/RawSelection"}]
      properties:
        limit: {type: integer, minimum: 1, maximum: 10000, default: 100}
        cursor: {type: [string, "null"]}
    RawPage:
      type: object
      required: [next_cursor, completeness]
      properties:
        next_cursor: {type: [string, "null"]}
        completeness: {$ref: "#/components/schemas/Completeness"}
    RawEvent:
      type: object
      description: An event with every field of the ingest API.
      required: [event_id, event_time, type, advertiser, campaign, ad_group, creative, publisher,
                 placement, country, region, device, os, browser, ad_format, cost_micros,
                 revenue_micros, revision, void]
      properties:
        event_time: {type: string, format: date-time}
        saved_at: {type: string, format: date-time, description: When a site first saved this body.}
        reason: {type: string}
    EventHistory:
      type: object
      description: Further superseded bodies continue in the next page's first item, which repeats current.
      required: [current, superseded]
      properties:
        current: {$ref: "#/components/schemas/RawEvent"}
        superseded: {type: array, maxItems: 99, items: {$ref: "#/components/schemas/RawEvent"}}
    EventConflict:
      type: object
      required: [winner, loser]
      additionalProperties: {$ref: "#/components/schemas/RawEvent"}
    RepeatedId:
      type: object
      required: [advertiser, type, event_id, event_count, event_times]
      properties:
        event_count: {type: integer, minimum: 2}
        event_times: {type: array, maxItems: 20, items: {type: string, format: date-time}}
