paths:
  /v1/catalog:
    post:
      operationId: uploadCatalog
      summary: Replaces the catalog entries of the listed advertisers.
      security: [{token: [admin]}]
      parameters:
        - name: currency_from
          in: query
          description: >-
            The time from which events have the currencies that this upload changes or removes. A date is in each advertiser's stored zone.
            Without it or relabel_unbilled, such an upload gets 409 currency_changed.
          schema: {type: string}
        - name: relabel_unbilled
          in: query
          description: Corrects a wrong currency. The unbilled amounts since the last currency_from take the new one, unconverted.
          schema: {type: boolean, default: false}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CatalogEntries"}}}
      responses:
        "200":
          description: The entries are in the metadata log.
          content:
            application/json:
              schema: {type: object, required: [stored], properties: {stored: {type: integer}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listCatalogEntries
      summary: Lists the token's advertisers, without the names of their ads.
      security: [{token: [report]}]
      responses:
        "200":
          description: The entries.
          content: {application/json: {schema: {$ref: "#/components/schemas/CatalogEntries"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/catalog/{advertiser}:
    get:
      operationId: getCatalogEntry
      summary: Returns one advertiser's entry, which has only an id if none was uploaded.
      security: [{token: [report]}]
      parameters: [{name: advertiser, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: The entry.
          content: {application/json: {schema: {$ref: "#/components/schemas/CatalogEntry"}}}
        default: {$ref: "#/components/responses/Problem"}
components:
  schemas:
    CatalogEntries:
      type: object
      required: [advertisers]
      properties:
        advertisers: {type: array, items: {$ref: "#/components/schemas/CatalogEntry"}}
    CatalogEntry:
      type: object
      required: [id]
      additionalProperties: false
      properties:
        id: {type: [string, integer], description: Always a string in responses.}
        name: {type: string}
        currency: {type: string, description: An ISO 4217 code.}
        former_currencies:
          type: array
          description: Earlier currencies by the statements, oldest first. Only in a single entry; an upload ignores it.
          items:
            type: object
            required: [currency, until]
            properties: {currency: {type: string}, until: {type: string, format: date-time}}
        time_zone: {type: string, description: An IANA name.}
        accept_repeats: {type: boolean, description: Statements bill events that look like copies with another time.}
        campaigns: {$ref: "#/components/schemas/NamesById"}
        ad_groups: {$ref: "#/components/schemas/NamesById"}
        creatives: {$ref: "#/components/schemas/NamesById"}
    NamesById: {type: object, additionalProperties: {type: string}}
