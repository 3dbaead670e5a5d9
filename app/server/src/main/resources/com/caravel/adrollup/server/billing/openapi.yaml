paths:
  /v1/repeats:
    post:
      operationId: listRepeats
      summary: Lists the probable re-stamped copies in a range, without their originals.
      description: Without `advertiser`, it skips the advertisers whose catalog entries have `accept_repeats`.
      security: [{token: [billing]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [from, to]
              properties:
                from: {$ref: "#/components/schemas/RequestTime"}
                to: {$ref: "#/components/schemas/RequestTime"}
                time_zone: {type: string}
                advertiser: {type: integer, format: int64}
                min_watermark: {$ref: "#/components/schemas/RequestTime"}
      responses:
        "200":
          description: The copies, in the form of raw events.
          content:
            application/json:
              schema:
                type: object
                required: [events, truncated]
                properties:
                  events: {type: array, items: {type: object}}
                  truncated: {type: boolean, description: Whether there may be more once these are voided.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/write-limits:
    get:
      operationId: getWriteLimits
      summary: Returns the times and advertisers whose events and corrections sites reject because of retention.
      security: [{token: [billing]}]
      responses:
        "200":
          description: The limits.
          content:
            application/json:
              schema:
                type: object
                required: [floor_ms, raw_floor_ms, purged_advertisers]
                properties:
                  floor_ms: {type: integer, format: int64, description: "The earliest accepted event time in epoch milliseconds, or 0."}
                  raw_floor_ms: {type: integer, format: int64, description: "The earliest time of retained events, or 0. It precedes floor_ms while an expiry is unfinished."}
                  purged_advertisers: {type: array, items: {type: integer, format: int64}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/open-voids:
    post:
      operationId: addOpenVoid
      summary: Records a selection whose events no statement may bill. It voids nothing itself.
      security: [{token: [billing]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [from, to]
              properties:
                from: {$ref: "#/components/schemas/RequestTime"}
                to: {$ref: "#/components/schemas/RequestTime"}
                time_zone: {type: string}
                advertiser: {type: integer, format: int64}
                filters: {type: array, items: {type: object}}
                type: {type: string, examples: [impression, click, conversion], description: A built-in or declared type.}
                reason: {type: string}
      responses:
        "200":
          description: The open void.
          content: {application/json: {schema: {$ref: "#/components/schemas/OpenVoid"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listOpenVoids
      summary: Lists the voids that are unfinished, or whose ranges were open when they last ran.
      security: [{token: [billing]}]
      responses:
        "200":
          description: The open voids.
          content:
            application/json:
              schema:
                type: object
                required: [open_voids]
                properties:
                  open_voids: {type: array, items: {$ref: "#/components/schemas/OpenVoid"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/open-voids/{id}:
    delete:
      operationId: removeOpenVoid
      summary: Forgets an open void. Events that it has voided stay void.
      security: [{token: [billing]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: Whether the void existed.
          content:
            application/json:
              schema:
                type: object
                required: [removed]
                properties:
                  removed: {type: boolean}
        default: {$ref: "#/components/responses/Problem"}
  /v1/open-voids/{id}/automatic:
    post:
      operationId: markOpenVoidAutomatic
      summary: Makes the cluster void the events that an open void selects, until its range has closed.
      security: [{token: [backfill]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: Whether the void existed.
          content: {application/json: {schema: {type: object, required: [found], properties: {found: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/open-voids/{id}/trim:
    post:
      operationId: trimOpenVoid
      summary: Removes the times before `from` from an open void, so that statements bill their events.
      security: [{token: [billing]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [from], properties: {from: {$ref: "#/components/schemas/RequestTime"}}}
      responses:
        "200":
          description: Whether the void existed.
          content: {application/json: {schema: {type: object, required: [found], properties: {found: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reconciliation:
    post:
      operationId: startReconciliation
      summary: Starts a reconciliation run, which this node coordinates.
      security: [{token: [admin]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                from: {$ref: "#/components/schemas/RequestTime"}
                to: {$ref: "#/components/schemas/RequestTime"}
                time_zone: {type: string}
                full: {type: boolean}
      responses:
        "202":
          description: The run.
          content: {application/json: {schema: {$ref: "#/components/schemas/ReconciliationRun"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listReconciliationRuns
      summary: Lists each coordinator's latest run, newest first.
      security: [{token: [billing]}]
      responses:
        "200":
          description: The runs.
          content:
            application/json:
              schema:
                type: object
                required: [runs]
                properties:
                  runs: {type: array, items: {$ref: "#/components/schemas/ReconciliationRun"}}
                  audit_coverage:
                    type: object
                    description: By stream, the offset ranges that are audited or were deleted before an audit.
                  deleted_coverage:
                    type: object
                    description: The part of audit_coverage that no audit has read.
        default: {$ref: "#/components/responses/Problem"}
  /v1/statements:
    post:
      operationId: createStatement
      summary: Freezes a closed, reconciled period.
      security: [{token: [billing]}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/StatementRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Statement"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listStatements
      summary: Lists the statements that cover the token's advertisers.
      security: [{token: [report]}]
      parameters:
        - {name: advertiser, in: query, schema: {type: string}}
        - {name: from, in: query, description: Only periods that end after this time., schema: {type: string}}
        - {name: to, in: query, description: Only what this rollup floor would delete., schema: {type: string}}
        - {name: raw_before, in: query, description: Only what this raw floor would delete., schema: {type: string}}
        - {name: replaced, in: query, schema: {type: boolean}}
      responses:
        "200":
          description: The statements.
          content:
            application/json:
              schema:
                type: object
                required: [statements]
                properties:
                  statements: {type: array, items: {$ref: "#/components/schemas/StatementSummary"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/statements/{id}:
    get:
      operationId: getStatement
      summary: Returns a statement, which never changes, with the rows of the token's advertisers.
      security: [{token: [report]}]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: advertiser, in: query, description: Only this advertiser's rows., schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Statement"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/statements/{id}/adjustments:
    get:
      operationId: getAdjustments
      summary: Returns what has changed since a statement, in its whole chain.
      security: [{token: [billing]}]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: min_watermark, in: query, schema: {type: string}}
      responses:
        "200":
          description: The changes.
          content:
            text/csv: {schema: {type: string}}
            application/json:
              schema:
                type: object
                required: [rows, completeness]
                properties:
                  rows: {$ref: "#/components/schemas/StatementRows"}
                  completeness: {$ref: "#/components/schemas/Completeness"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/unbilled:
    get:
      operationId: getUnbilledAmounts
      summary: Returns the adjustments of all chains, and the sums after their last statements.
      security: [{token: [billing]}]
      parameters:
        - {name: advertiser, in: query, schema: {type: string}}
        - {name: before, in: query, description: Only periods that start before this time., schema: {type: string}}
      responses:
        "200":
          description: The amounts that a purge or expiry would keep from being billed.
          content:
            application/json:
              schema:
                type: object
                required: [rows, affected_until, obstacles]
                properties:
                  rows: {$ref: "#/components/schemas/StatementRows"}
                  affected_until: {type: [string, "null"], format: date-time, description: The latest end of those periods that have a statement.}
                  obstacles:
                    type: array
                    description: Other reasons for which the deletion would keep amounts from being billed correctly.
                    items: {type: object, required: [from, detail]}
        default: {$ref: "#/components/responses/Problem"}
components:
  responses:
    Statement:
      description: The statement.
      content:
        text/csv: {schema: {type: string}}
        application/json:
          schema:
            $ref: "#/components/schemas/StatementSummary"
            required: [rows, adjustments]
            properties:
              rows: {$ref: "#/components/schemas/StatementRows"}
              adjustments: {$ref: "#/components/schemas/StatementRows"}
              data_loss: {type: array, items: {type: object}}
              bounds:
                type: array
                items: {type: object, required: [advertiser, from, to, time_zone, currency]}
              conflicts: {type: array, items: {type: object, required: [advertiser, count]}}
              cut_off_sites: {type: array, items: {type: string}}
              unaudited: {type: array, items: {type: object, required: [group, ranges, reason]}}
              purged_advertisers: {type: array, items: {type: integer}}
              expired_before: {type: string, format: date-time}
              unadjusted_periods: {type: array, items: {type: object, required: [advertiser, from, to]}}
              overlaps: {type: array, items: {type: object, required: [advertiser, statement]}}
  schemas:
    OpenVoid:
      type: object
      required: [id, selection, reason]
      properties:
        id: {type: string}
        selection: {type: object, description: A request for /v1/raw/events.}
        reason: {type: string}
        automatic: {type: boolean, description: Whether the cluster voids late events itself. Absent if false.}
    StatementPeriod:
      type: object
      required: [from, to]
      properties:
        from: {$ref: "#/components/schemas/RequestTime"}
        to: {$ref: "#/components/schemas/RequestTime"}
        time_zone: {type: string}
        advertiser: {type: [integer, string, "null"]}
        previous: {type: [string, "null"]}
        replaces: {type: [string, "null"]}
    StatementRequest:
      $ref: "#/components/schemas/StatementPeriod"
      properties:
        accept_repeats: {type: boolean}
        accept_unaudited: {type: boolean}
        accept_expired: {type: boolean}
        change_currency:
          type: boolean
          description: Whether a replacement takes the catalog's currencies. Without it, a difference gets 409 currency_changed.
    StatementSummary:
      $ref: "#/components/schemas/StatementPeriod"
      required: [id]
      properties:
        id: {type: string}
        created_at: {type: [string, "null"], format: date-time, description: Only in the list.}
        replaced_by: {type: [string, "null"], description: Only in the list.}
    StatementRows:
      type: array
      items:
        type: object
        required: [advertiser, campaign, impressions, clicks, conversions, cost_micros, revenue_micros]
        properties:
          currency: {type: [string, "null"]}
          period_from: {type: string, format: date-time, description: The start of the adjusted period.}
        additionalProperties: {type: integer}
    ReconciliationRun:
      type: object
      required: [id, coordinator, started_at, finished_at, difference_count, differences, errors]
      properties:
        id: {type: string}
        coordinator: {type: string}
        started_at: {type: string, format: date-time}
        updated_at: {type: string, format: date-time}
        finished_at: {type: [string, "null"], format: date-time}
        progress: {type: number}
        log_event_count: {type: integer}
        row_count: {type: integer}
        difference_count: {type: integer}
        repaired: {type: boolean}
        errors: {type: array, items: {type: string}}
        differences:
          type: array
          items:
            type: object
            properties:
              kind: {enum: [raw_rows, rollup, replica, site_log]}
              node: {type: string}
              detail: {type: string}
