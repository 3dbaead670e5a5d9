paths:
  /v1/outage-extension:
    post:
      operationId: extendOutage
      summary: Suspends max_outage for this site node's group, without the central site.
      description: The disk reserve still applies. An extension cannot be shortened.
      security: [{token: [admin]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [duration]
              properties:
                duration: {type: string, description: "From now, at most 30d.", examples: [12h]}
      responses:
        "200":
          description: The extension is on this node's disk, and its peers adopt it within seconds.
          content:
            application/json:
              schema:
                type: object
                required: [extended_until]
                properties:
                  extended_until: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Problem"}
