openapi: 3.1.0
info:
  title: adrollup
  version: "1"
  description: >-
    Site nodes take events, and central nodes answer reports. Each operation's security requirement
    names the scope that it needs. Every response has an X-Request-Id header, which repeats the
    request's if that has 1 to 64 letters, digits, dots, hyphens or underscores.
paths:
  /openapi.json:
    get:
      operationId: getOpenApi
      summary: Returns this document.
      security: []
      responses:
        "200":
          description: The document.
          content: {application/json: {schema: {type: object}}}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      bearerFormat: JWT
      description: >-
        backfill includes ingest, billing includes report, and admin includes billing and monitor.
  responses:
    Problem:
      description: The request failed. After 429 or 503, send it again once Retry-After has passed.
      headers:
        Retry-After:
          description: Seconds to wait. Always present with 429 and 503.
          schema: {type: integer}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
  schemas:
    Problem:
      type: object
      required: [type, title, status, code, detail, request_id]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        code: {type: string, description: A stable identifier of the cause.}
        detail: {type: string, description: A sentence that names the field and value.}
        request_id: {type: string}
        repeats:
          description: With repeated_events, the sums over each advertiser's copies.
          type: array
          items: {type: object, required: [advertiser, events, cost_micros, revenue_micros]}
        truncated: {type: boolean, description: "With repeated_events, whether there may be more copies."}
