paths:
  /v1/backup:
    post:
      operationId: requestBackup
      summary: Makes this node back up its shard, the statements and the catalog.
      security: [{token: [admin]}]
      responses:
        "202":
          description: The number that completed_request reaches when the backup ends.
          content:
            application/json:
              schema: {type: object, required: [request], properties: {request: {type: integer}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getBackupStatus
      summary: Describes the backups of this node's shard.
      security: [{token: [monitor]}]
      responses:
        "200":
          description: The status. Counters restart with the node.
          content:
            application/json:
              schema:
                type: object
                properties:
                  newest_backup: {type: [string, "null"]}
                  last_success_ms: {type: integer}
                  uploaded_bytes: {type: integer}
                  request_count: {type: integer}
                  completed_request: {type: integer}
                  request_error: {type: [string, "null"]}
                  error: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/archive/files:
    get:
      operationId: listArchivedFiles
      summary: Lists the files that this node has moved to the archive.
      security: [{token: [monitor]}]
      responses:
        "200":
          description: The files, and the topology version that the node had before it listed them.
          content:
            application/json:
              schema:
                type: object
                required: [topology_version, archive_ids]
                properties:
                  topology_version: {type: integer}
                  archive_ids: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
