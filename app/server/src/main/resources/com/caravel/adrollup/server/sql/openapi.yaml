paths:
  /v1/sql:
    post:
      operationId: runSql
      summary: Runs SQL statements in a new session, and returns the result of the last.
      security: [{token: [report]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sql]
              properties:
                sql: {type: string}
                parameters: {type: array, items: {type: [string, number, boolean, "null"]}}
                time_zone: {type: string, default: UTC}
                allow_partial: {type: boolean, default: false}
                min_watermark: {type: string}
                integers_as_strings: {type: boolean, default: false}
      responses:
        "200":
          description: The rows. completeness is null if no statement read events.
          content:
            application/json:
              schema:
                type: object
                required: [columns, rows, completeness]
                properties:
                  columns:
                    type: array
                    items:
                      type: object
                      required: [name, type]
                      properties: {name: {type: string}, type: {type: string}}
                  rows: {type: array, items: {type: array}}
                  notices: {type: array, items: {type: string}}
                  completeness: {type: [object, "null"]}
        default: {$ref: "#/components/responses/Problem"}
