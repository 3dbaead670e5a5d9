paths:
  /v1/events:
    post:
      operationId: sendEvents
      summary: Saves events on two nodes of this site.
      description: >-
        An event's identity is (advertiser, type, event_time, event_id), and each identity counts once.
        After 408, 429, 5xx or no response, send the same events again, in any batches, to any site node.
        The body may have Content-Encoding gzip or zstd, and max_request_size bytes after decompression.
      security: [{token: [ingest]}]
      parameters:
        - name: ignore_fields
          in: query
          description: Comma-separated fields to drop. Any other unknown field rejects its event.
          schema: {type: string}
        - name: time_zone
          in: query
          description: The IANA zone of times that have no offset.
          schema: {type: string}
        - name: date_order
          in: query
          description: The order of day and month in dates such as 01/02/2027.
          schema: {type: string}
        - name: zone_rules
          in: query
          description: The rules of time_zone, as current or a version such as 2026a. A backfill needs it where versions differ.
          schema: {type: string}
        - name: null_text
          in: query
          description: A further value that means null, such as NA.
          schema: {type: string}
        - name: time_format
          in: query
          description: The form of every event_time. One of epoch_seconds, epoch_millis, epoch_micros and epoch_nanos, or a Java pattern such as yyyyMMddHHmmssSSS.
          schema: {type: string}
        - name: map
          in: query
          description: Comma-separated input fields to read as event fields, such as ts=event_time.
          schema: {type: string}
        - name: default
          in: query
          description: Comma-separated values for records that lack a field, such as type=click.
          schema: {type: string}
        - name: map_values
          in: query
          description: Comma-separated replacements of values, such as type:1=impression,type:2=click.
          schema: {type: string}
        - name: columns
          in: query
          description: The comma-separated columns of CSV without a header.
          schema: {type: string}
        - name: quoting
          in: query
          description: How CSV escapes special characters. One of standard, backslash, dump and none.
          schema: {type: string}
        - name: line_ending
          in: query
          description: What ends a row if quoting is dump. One of lf, crlf and any.
          schema: {type: string}
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: {$ref: "#/components/schemas/Event"}
          application/json:
            schema: {type: array, items: {$ref: "#/components/schemas/Event"}}
          text/csv:
            schema: {type: string, description: "A header of field names, then one event per row."}
          application/vnd.adrollup.batch:
            schema: {type: string, format: binary, description: "One columnar batch, as the Java client sends."}
      responses:
        "200":
          description: All events are saved.
          content:
            application/json:
              schema:
                type: object
                required: [accepted, min_watermark]
                properties:
                  accepted: {type: integer, description: Repeats are included.}
                  min_watermark: {$ref: "#/components/schemas/LogPosition"}
        "422":
          description: The valid events are saved, and the others are not.
          content:
            application/problem+json:
              schema: {$ref: "#/components/schemas/RejectedEvents"}
        default: {$ref: "#/components/responses/Problem"}
components:
  schemas:
    LogPosition:
      type: string
      pattern: ^log
      description: >-
        An opaque log position. A query that passes it as `min_watermark` includes the events that it covers.
        To combine positions, join them with commas.
    EventInteger:
      description: A 64-bit integer, as a number or a decimal string.
      type: [integer, string, "null"]
    EventText:
      description: At most 1,024 bytes, stored exactly as sent. The default is empty.
      type: [string, integer, "null"]
    Event:
      type: object
      additionalProperties:
        type: [string, number, boolean, "null"]
        description: A declared dimension or amount. Any other name rejects the event.
      required: [event_id, event_time, type, advertiser]
      properties:
        event_id: {type: [string, integer], description: 1 to 64 bytes.}
        event_time:
          type: [integer, string]
          description: >-
            Epoch milliseconds or RFC 3339. At most an hour ahead and, without the backfill scope,
            at most max_lateness old.
        type: {type: string, examples: [impression, click, conversion], description: A built-in or declared type.}
        advertiser: {$ref: "#/components/schemas/EventInteger"}
        campaign: {$ref: "#/components/schemas/EventInteger"}
        ad_group: {$ref: "#/components/schemas/EventInteger"}
        creative: {$ref: "#/components/schemas/EventInteger"}
        publisher: {$ref: "#/components/schemas/EventText"}
        placement: {$ref: "#/components/schemas/EventText"}
        country: {$ref: "#/components/schemas/EventText"}
        region: {$ref: "#/components/schemas/EventText"}
        device: {$ref: "#/components/schemas/EventText"}
        os: {$ref: "#/components/schemas/EventText"}
        browser: {$ref: "#/components/schemas/EventText"}
        ad_format: {$ref: "#/components/schemas/EventText"}
        cost_micros: {$ref: "#/components/schemas/EventInteger"}
        revenue_micros: {$ref: "#/components/schemas/EventInteger"}
        revision:
          $ref: "#/components/schemas/EventInteger"
          description: 0 to 65,535. The highest revision of an identity wins. Above 0 needs backfill.
        void:
          type: [boolean, "null"]
          description: Takes the event out of every report. Needs a revision above 0.
        reason:
          type: [string, "null"]
          description: Why a correction was made, in at most 256 bytes. Needs backfill.
        saved_at: {description: "Ignored, so that raw events can be sent again."}
    RejectedEvents:
      allOf:
        - $ref: "#/components/schemas/Problem"
        - type: object
          required: [accepted, rejected, errors]
          properties:
            accepted: {type: integer}
            rejected: {type: integer}
            min_watermark: {$ref: "#/components/schemas/LogPosition"}
            errors:
              type: array
              items:
                type: object
                required: [line, code, detail]
                properties:
                  line: {type: integer, description: Counts from 1.}
                  code: {type: string}
                  detail: {type: string}
