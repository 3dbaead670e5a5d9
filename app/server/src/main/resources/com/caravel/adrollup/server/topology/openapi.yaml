paths:
  /v1/topology:
    put:
      operationId: publishTopology
      summary: Publishes the successor of the current version, on any central node.
      description: >-
        The body must carry the operator's signature, so use `adrollup topology`. 409 means that another
        change took this version. After a 503 the outcome is open, and the request may be repeated.
      security: [{token: [admin]}]
      parameters:
        - name: skip_vote
          in: query
          description: Publishes without the vote, for when two of the three voting nodes are lost.
          schema: {type: boolean, default: false}
        - name: discard_unbilled
          in: query
          description: >-
            Skips the check of a version that purges or expires events. Otherwise such a version must
            follow its fence, and gets 409 `unbilled_amounts` if it would delete amounts that are not billed.
          schema: {type: boolean, default: false}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Topology"}
      responses:
        "200":
          description: The topology is published.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Topology"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/schema:
    get:
      operationId: getSchema
      summary: Returns the declared fields, on any node.
      description: >-
        Central nodes take the scope report, and site nodes the scope ingest. The answer is also a
        valid file for `adrollup schema apply`.
      security: [{token: [report]}, {token: [ingest]}]
      responses:
        "200":
          description: The fields by name. Built-in ones are not listed.
          content:
            application/json:
              schema:
                type: object
                required: [dimensions, event_types, amounts, metrics, declarations]
                properties:
                  dimensions: {type: object, additionalProperties: {type: object}}
                  event_types: {type: object, additionalProperties: {type: object}}
                  amounts: {type: object, additionalProperties: {type: object}}
                  metrics: {type: object, additionalProperties: {type: [string, object]}}
                  declarations:
                    type: array
                    items:
                      type: object
                      required: [name, kind, number, state, declared_at]
                      properties:
                        name: {type: string}
                        kind: {enum: [string, integer, event_type, money, quantity, metric]}
                        number: {type: integer}
                        state: {enum: [staged, active, retired]}
                        declared_at: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/watermark:
    get:
      operationId: getWatermark
      summary: Returns a log position that covers every event acknowledged so far, on any central node.
      description: It asks every site, and gives 503 `site_unreachable` while one is cut off.
      security: [{token: [billing]}]
      responses:
        "200":
          description: The position, to pass as a query's `min_watermark`.
          content:
            application/json:
              schema:
                type: object
                required: [min_watermark]
                properties:
                  min_watermark: {$ref: "#/components/schemas/LogPosition"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/topology/lease:
    put:
      operationId: renewDeletionLease
      summary: Lets the central nodes end a purge or an expiry whose command has stopped.
      description: >-
        `adrollup retention` sends this before each version that leaves a deletion unfinished, and every 10 s.
        The central nodes publish the successors: at once to finish an expiry, and after `lease_ms` to release a fence.
      security: [{token: [admin]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [topology, successor_signatures]
              properties:
                topology: {$ref: "#/components/schemas/Topology"}
                successor_signatures: {type: array, items: {type: string}}
      responses:
        "200":
          description: The signatures are stored.
          content:
            application/json:
              schema:
                type: object
                required: [lease_ms]
                properties:
                  lease_ms: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/topology/observation:
    get:
      operationId: observeCluster
      summary: Asks every node which log batches it holds, on any central node.
      security: [{token: [admin]}]
      responses:
        "200":
          description: The topology, and the state of each node that answered within 3 s.
          content:
            application/json:
              schema:
                type: object
                required: [topology, wall_time_ms, site_nodes, replicas]
                properties:
                  topology: {$ref: "#/components/schemas/Topology"}
                  wall_time_ms: {type: integer}
                  site_nodes: {type: object, description: "By node name: caught_up, stored, released, disk_id and trusted."}
                  replicas: {type: object, description: "By node name: ready, coverage, durable and watermarks_ms."}
                  disk_histories: {type: object, description: "By group name: which disks have caught up from which others."}
                  retired_logs: {type: object, description: "By retired group: running_nodes, stored and uncounted."}
        default: {$ref: "#/components/responses/Problem"}
components:
  schemas:
    Topology:
      type: object
      required: [cluster_id, version, nodes, groups, shards, settings, data_losses, retired_groups]
      properties:
        cluster_id: {type: string}
        version: {type: integer}
        nodes: {type: array, items: {type: object}}
        groups: {type: array, items: {type: object}}
        shards: {type: array, items: {type: object}}
        settings: {type: object, additionalProperties: {type: string}}
        schema: {type: array, items: {type: object}}
        data_losses: {type: array, items: {type: object}}
        retired_groups: {type: array, items: {type: object}}
