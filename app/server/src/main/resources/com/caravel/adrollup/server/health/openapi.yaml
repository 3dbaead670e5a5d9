paths:
  /healthz:
    get:
      operationId: getHealth
      summary: Answers while the process serves requests.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Healthy"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Answers 200 if a load balancer should use the node, and otherwise 503 with the reason.
      description: >-
        The code is `not_ready` until the node has caught up, and on a retired site node. It is
        `refusing_writes` on any other site node that can save nothing.
      parameters:
        - name: check
          in: query
          description: On a site node, `writes` ignores the catch-up, during which the node saves events too.
          schema: {type: string, enum: [writes]}
      security: []
      responses:
        "200": {$ref: "#/components/responses/Healthy"}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Returns the node's metrics in the Prometheus text format.
      security: [{token: [monitor]}]
      responses:
        "200":
          description: The metrics.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Returns the state of this node and its components.
      security: [{token: [monitor]}]
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/NodeStatus"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/status:
    get:
      operationId: getClusterStatus
      summary: Returns the state of every node that this central node reaches within 3 s.
      security: [{token: [monitor]}]
      responses:
        "200":
          description: Each node has a status or an error.
          content:
            application/json:
              schema:
                type: object
                required: [nodes, max_outage_ms]
                properties:
                  max_outage_ms: {type: integer}
                  nodes:
                    type: array
                    items:
                      type: object
                      required: [name, role, site, shard, status, error]
                      properties:
                        name: {type: string}
                        role: {enum: [site, central]}
                        site: {type: [string, "null"]}
                        shard: {type: [integer, "null"]}
                        zone: {type: [string, "null"]}
                        status: {oneOf: [{$ref: "#/components/schemas/NodeStatus"}, {type: "null"}]}
                        error: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/topology:
    get:
      operationId: getTopology
      summary: Returns the newest topology that this node has stored.
      security: [{token: [monitor]}]
      responses:
        "200":
          description: The nodes, groups, shards and settings.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
components:
  responses:
    Healthy:
      description: The check passed.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: {enum: [ok, ready]}
  schemas:
    NodeStatus:
      type: object
      required: [name, role, ready, sections]
      properties:
        name: {type: string}
        role: {enum: [site, central]}
        generation: {type: integer}
        topology_version: {type: integer}
        time_ms: {type: integer}
        uptime_ms: {type: integer}
        build:
          type: object
          properties:
            version: {type: string}
            supported_feature_level: {type: integer}
        ready: {type: boolean}
        not_ready_reasons: {type: array, items: {type: string}}
        disk_usable_bytes: {type: integer}
        disk_total_bytes: {type: integer}
        sections:
          type: object
          description: Details by component, which may change between releases.
