openapi: 3.0.3
info:
  title: Braid
  version: 0.8.0
  description: >-
    Times are milliseconds since the epoch, and window W holds those from 1000·W up to 1000·(W+1). `x-role` is the least
    role that a call needs. http.md explains batches and streams, and security.md the tokens.
servers:
  - url: http://127.0.0.1:8001
security:
  - token: []
  - login: []
paths:
  /ready:
    get:
      summary: Says whether this node can do its work
      security: []
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: Gives this node's metrics, in Prometheus's text format
      x-role: read
      responses:
        "200": {description: The metrics, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{name}/batches:
    parameters:
      - $ref: "#/components/parameters/name"
      - {name: site, in: query, description: The default is this node's site., schema: {type: string}}
    post:
      summary: Saves a batch on two machines
      description: After 429, 503 or no reply, send it again. Any other 4xx saved nothing.
      x-role: ingest
      parameters:
        - {name: source, in: query, description: "Makes it a one-off whose body is just rows, as an array or one on each line.", schema: {type: string}}
        - {name: Content-Encoding, in: header, schema: {type: string, enum: [gzip]}}
        - {name: Idempotency-Key, in: header, description: Makes a one-off request with no times safe to repeat for 5 minutes., schema: {type: string}}
        - {name: Braid-Failover-Ms, in: header, description: The source offers any batch that has no receipt to a second node of its trio within so many milliseconds., schema: {type: integer, minimum: 0, maximum: 5000}}
        - {name: Braid-Span-Ms, in: header, description: "The source's next batch ends, and is sent, within so many milliseconds of this one's end.", schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: Braid-Mark, in: header, description: "The last mark that a receipt gave, or one for each trio, with commas.", schema: {type: string}}
        - {name: Braid-Columns, in: header, description: The columns that a binary batch assumes., schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Batch"}}
          application/vnd.braid.batch: {schema: {type: string, format: binary}}
      responses:
        "200": {description: Saved, content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: Exports the saved batches that overlap some windows
      description: With an ingest token, and a request for a WebSocket in place of the parameters, it takes a batch in each message.
      x-role: read
      parameters:
        - {name: from, in: query, required: true, description: The first window., schema: {type: integer, format: int64}}
        - {name: to, in: query, required: true, description: The last window., schema: {type: integer, format: int64}}
        - {name: sealed, in: query, description: Answers 503 while a window of the range is still open., schema: {type: boolean, default: false}}
        - {name: arrivals, in: query, description: Adds earlier batches whose late rows arrived in the range., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: One batch on each line
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Batch"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{name}/site:
    parameters:
      - $ref: "#/components/parameters/name"
    get:
      summary: This node's site, for a sender that wasn't told its own
      x-role: ingest
      responses:
        "200":
          description: The site, and the other sites that have its nodes in their trios
          content: {application/json: {schema: {type: object, properties: {site: {type: string}, lends_to: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{name}/pending:
    parameters:
      - $ref: "#/components/parameters/name"
      - {name: site, in: query, description: The default is this node's site., schema: {type: string}}
    post:
      summary: A heads-up, which asks the windows up to a time to wait for a source's failover
      description: Nothing is saved. The node passes it to the source's whole trio.
      x-role: ingest
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [source, until, failover_ms]
              properties:
                source: {type: string}
                until: {type: integer, format: int64}
                failover_ms: {type: integer, minimum: 0, maximum: 5000}
                site: {type: string}
      responses:
        "204": {description: Passed on}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{name}/windows:
    parameters:
      - $ref: "#/components/parameters/name"
    get:
      summary: Streams a query's windows, each once and in order
      x-role: read
      parameters:
        - {name: from, in: query, description: The default is the newest window., schema: {type: integer, format: int64}}
        - {name: Last-Event-ID, in: header, description: Resumes after this window., schema: {type: integer, format: int64}}
      responses:
        "200":
          description: Server-sent events of the types window, status and end, whose data are these
          content:
            text/event-stream:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Window"
                  - $ref: "#/components/schemas/Status"
                  - $ref: "#/components/schemas/Error"
        default: {$ref: "#/components/responses/Error"}
  /v1/windows:
    get:
      summary: Streams several queries' windows on one connection
      x-role: read
      parameters:
        - {name: queries, in: query, required: true, description: "Up to 64 names, each with an optional first window: a,b:1799145600", schema: {type: string}}
      responses:
        "200":
          description: The same events as for one query. An end event ends only the query that it names.
          content:
            text/event-stream: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/session:
    get:
      summary: Describes the login or token
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Session"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Trades a token for a login cookie
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Session"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Removes the login cookie, given the header X-Braid-Console
      security: []
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams:
    get:
      summary: Lists the streams
      x-role: any
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    get:
      summary: Describes a stream
      x-role: any
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries:
    get:
      summary: Lists the queries
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Runs any SQL that declares or drops no stream, adds no column, and drops no table with a primary key
      x-role: analyst
      parameters:
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/version"
        - {name: from, in: query, description: "The first window, or minus some seconds.", schema: {type: string}}
        - $ref: "#/components/parameters/force"
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string, description: SQL}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    get:
      summary: Describes a query
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Drops a query
      x-role: analyst
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{name}/explain:
    parameters:
      - $ref: "#/components/parameters/name"
    get:
      summary: Shows a running query's stages
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explain:
    post:
      summary: Checks and plans SQL without running it
      x-role: analyst
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string, description: SQL}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/select:
    post:
      summary: Answers one SELECT over past results, raw rows and tables, at a node of a console site
      x-role: read
      parameters:
        - {name: progress, in: query, description: "Gives server-sent events instead: progress, and then answer or error.", schema: {type: boolean}}
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string, description: SQL}}}
      responses:
        "200":
          description: The whole answer. Times are milliseconds since the epoch.
          content:
            application/json:
              schema:
                type: object
                required: [columns, types, rows]
                properties:
                  columns: {type: array, items: {type: string}}
                  types: {type: array, items: {type: string}}
                  left_out_sites: {type: array, items: {type: string}}
                  cut: {type: array, items: {type: string}, description: The queries of which a window that it could read had more_rows}
                  partial: {type: array, items: {type: string}, description: The queries of which such a window was partial}
                  ends_at: {type: object, additionalProperties: {type: integer}, description: 'For each stale query, the start of the first window that the answer lacks, in milliseconds'}
                  rows: {type: array, items: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sql:
    post:
      summary: Runs a script, in which an admin may also declare streams
      x-role: analyst
      parameters:
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/version"
        - {name: from, in: query, description: "The first window, or minus some seconds.", schema: {type: string}}
        - $ref: "#/components/parameters/force"
      requestBody:
        required: true
        content: {text/plain: {schema: {type: string, description: SQL}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables:
    get:
      summary: Lists the tables with a primary key
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      summary: Gives a table's columns and key
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{name}/rows:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      summary: Gives a table's rows
      x-role: read
      parameters:
        - {name: page, in: query, description: "`first`, and then each answer's `next_page`", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Inserts rows, each in place of any with its key
      x-role: analyst
      parameters:
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/version"
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, items: {type: object}}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
    put:
      summary: Replaces all of a table's rows
      x-role: analyst
      parameters:
        - $ref: "#/components/parameters/dry_run"
        - $ref: "#/components/parameters/version"
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, items: {type: object}}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{name}/swap:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      summary: Inserts, replaces or deletes one row, if it is still as it was read
      x-role: analyst
      parameters:
        - $ref: "#/components/parameters/version"
      requestBody:
        required: true
        description: The row before and after. Null stands for no row.
        content: {application/json: {schema: {type: array, minItems: 2, maxItems: 2, items: {}}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/table-version:
    get:
      summary: Gives a version to send with a change to tables, so that it can undo no later one
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      summary: Gives the cluster's health and warnings
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/why-stale:
    get:
      summary: Says what the results wait for
      x-role: read
      parameters:
        - {name: query, in: query, description: "Only this query.", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents:
    get:
      summary: Lists the past week's spells of late windows, as one console node saw them
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/network:
    get:
      summary: Gives the links, detours and replicas
      x-role: read
      parameters:
        - {name: site, in: query, description: "Only this site's links.", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/routes:
    get:
      summary: Gives the routes between nodes
      x-role: read
      parameters:
        - {name: site, in: query, description: "Only this site's links.", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/ok-to-stop:
    get:
      summary: Says whether some nodes can be stopped safely
      x-role: read
      parameters:
        - {name: nodes, in: query, required: true, description: "Their names, with commas between them.", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/upgrade:
    post:
      summary: Takes the next step towards a release that is staged on the machines
      x-role: admin
      parameters:
        - {name: dry_run, in: query, description: Only checks., schema: {type: boolean}}
        - {name: force, in: query, description: Restarts even the nodes that ok-to-stop refuses., schema: {type: boolean}}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [release], properties: {release: {type: string}, nodes: {type: array, items: {type: string}}}}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/trios:
    get:
      summary: Lists the trios and their buckets
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      summary: Lists the nodes
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Adds a node to a site
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [name, site, peer, http], properties: {name: {type: string}, site: {type: string}, peer: {type: string}, http: {type: string}}}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    delete:
      summary: Removes a node that is drained or dead, and in no trio
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/force"
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/routes:
    parameters:
      - $ref: "#/components/parameters/name"
    get:
      summary: Gives one node's own routes
      x-role: read
      parameters:
        - {name: site, in: query, description: "Only those to this site.", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/drain:
    parameters:
      - $ref: "#/components/parameters/name"
    post:
      summary: Moves a node's work elsewhere
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/undrain:
    parameters:
      - $ref: "#/components/parameters/name"
    post:
      summary: Lets a node take work again
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/replace:
    parameters:
      - $ref: "#/components/parameters/name"
    post:
      summary: Gives a node's place in its trios to another
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/force"
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [with], properties: {with: {type: string}}}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/release:
    parameters:
      - $ref: "#/components/parameters/name"
    post:
      summary: Has one node stop waiting for a site's silent sources
      x-role: admin
      parameters:
        - {name: site, in: query, required: true, description: "The site.", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/accept-loss:
    parameters:
      - $ref: "#/components/parameters/name"
    post:
      summary: Reopens a trio that has lost its disks, and gives up all its earlier batches
      x-role: admin
      parameters:
        - {name: trio, in: query, description: "By default, the one of a site that waits. The tables' is `_tables`.", schema: {type: string}}
        - $ref: "#/components/parameters/force"
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/stop-waiting:
    parameters:
      - $ref: "#/components/parameters/name"
    post:
      summary: Has a restarted node go on without a dead member of its trio, which may lose batches
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/force"
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites:
    post:
      summary: Adds a site
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/force"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Site"}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{name}/suspend:
    parameters:
      - $ref: "#/components/parameters/name"
    post:
      summary: Leaves a site out of the results
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/force"
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    delete:
      summary: Gives up the raw rows of a site that is suspended and switched off
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/force"
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{name}/resume:
    parameters:
      - $ref: "#/components/parameters/name"
    post:
      summary: Counts a suspended site again
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{name}/release:
    parameters:
      - $ref: "#/components/parameters/name"
    post:
      summary: Stops waiting for a site's silent sources
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/revocations:
    get:
      summary: Lists the revoked ids and names
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Revokes the tokens with an id or a name
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [token], properties: {token: {type: string}}}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/revocations/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    delete:
      summary: Undoes a revocation
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/slices/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    put:
      summary: Gives a query's stage at least so many slices, in one zone or in all
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [stage, slices], properties: {stage: {type: integer}, slices: {type: integer, minimum: 1}, zone: {type: string}}}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/priorities/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
    put:
      summary: Sets a query's priority, which decides what gives way first when nodes are short of memory or time
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [priority], properties: {priority: {type: string, enum: [low, normal, protected]}}}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/retention:
    put:
      summary: Sets how long batches and results are kept
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [retention_s], properties: {retention_s: {type: integer}}}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog:
    get:
      summary: Gives a backup of the catalog
      x-role: read
      parameters:
        - {name: rows, in: query, description: "With false, it leaves out the tables' rows.", schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog/restore:
    post:
      summary: Restores a backup
      x-role: admin
      parameters:
        - {name: without_queries, in: query, description: "With true, it starts no query, so that the tables can be filled first.", schema: {type: boolean}}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog/restore/{name}:
    post:
      summary: Restores the rows of one table of a backup
      x-role: admin
      parameters:
        - {name: name, in: path, required: true, description: "The table's id, from the restore's `table_ids`.", schema: {type: string}}
        - {name: continues, in: query, description: "With true, these rows follow others, of which none was left out.", schema: {type: boolean}}
        - $ref: "#/components/parameters/version"
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, items: {type: object}}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog/recover:
    post:
      summary: Gives the catalog new members after its majority is lost
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/force"
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [members], properties: {members: {type: array, items: {type: string}}}}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
    login: {type: apiKey, in: cookie, name: braid_session, description: A change also needs the header X-Braid-Console.}
  parameters:
    name: {name: name, in: path, required: true, schema: {type: string}}
    version: {name: version, in: query, description: "From /v1/table-version. A change to rows that would undo a later one gets 412.", schema: {type: string}}
    dry_run: {name: dry_run, in: query, description: "Makes every check, changes nothing, and answers as /v1/explain does.", schema: {type: boolean}}
    force: {name: force, in: query, description: Accepts the risk that the refusal names., schema: {type: boolean}}
  responses:
    Page:
      description: A JSON object. A change says what it did in `result`.
      content: {application/json: {schema: {type: object, properties: {result: {type: string}}}}}
    Error:
      description: A refusal. 429 and 503 carry Retry-After.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Session:
      description: Who is logged in, and how to reach a second gateway
      content:
        application/json:
          schema:
            type: object
            properties:
              name: {type: string}
              role: {type: string, enum: [read, analyst, admin]}
              expires: {type: integer, format: int64}
              read_token: {type: string}
              tenant: {description: "The token's tenant, or null."}
              node: {type: string}
              site: {type: string}
              regions: {type: integer, description: How many the cluster has}
              other_gateways: {type: array, items: {type: string}}
              server_time: {type: integer, format: int64}
  schemas:
    Batch:
      type: object
      required: [source, rows]
      properties:
        source: {type: string}
        site: {type: string, writeOnly: true}
        from: {type: integer, format: int64, description: Left out with `until` for one-off rows.}
        until: {type: integer, format: int64}
        last: {type: boolean}
        rows: {type: array, maxItems: 1000000, items: {type: object, description: The stream's columns}}
        input_order: {type: array, items: {description: "A row's own time and its place in its input, as two integers, or null"}}
        one_off: {type: string, readOnly: true, description: The identity of a one-off request.}
        saved_as: {type: string, readOnly: true, description: The stored batch of a one-off or a relay.}
        late_windows: {type: array, readOnly: true, items: {type: integer, format: int64}}
        arrived: {type: integer, format: int64, readOnly: true, description: The sealed window in which its late rows arrived.}
    Receipt:
      type: object
      required: [saved, late_windows, open_from]
      properties:
        saved: {type: integer}
        late_windows: {type: array, items: {type: integer, format: int64}}
        open_from: {type: integer, format: int64}
        mark: {type: string, description: How far the trio has come and what it last saved. Echo it as Braid-Mark.}
        ingest: {type: array, items: {type: string}, description: "The source's own trio, if this node is not in it."}
        rejected: {type: array, items: {type: object, properties: {row: {type: integer}, error: {type: string}}}}
        note: {type: string, description: The request was saved before its stream gained a column.}
    Window:
      type: object
      required: [query, window, late, missing_sources, rows]
      properties:
        query: {type: string}
        window: {type: integer, format: int64}
        late: {type: boolean}
        missing_sources: {type: integer}
        allowed_lateness_ms: {type: integer, format: int64, description: Present if the query waits for late rows. The deadline is that much later.}
        partial: {type: boolean, description: Present if the window lacks some of the past that it looks back on}
        left_out_sites: {type: array, items: {type: string}}
        more_rows: {type: integer, format: int64, description: How many rows were cut off the end of a large result}
        rows: {type: array, items: {type: object, description: The query's columns}}
    Status:
      type: object
      required: [query, stale, waiting_for]
      properties:
        query: {type: string}
        stale: {type: boolean}
        waiting_for: {type: array, items: {type: string}}
        paused_because: {type: string}
        allowed_lateness_ms: {type: integer, format: int64}
    Site:
      type: object
      required: [name, region, nodes]
      properties:
        name: {type: string}
        region: {type: string}
        location: {type: array, items: {type: number}, minItems: 2, maxItems: 2}
        streams: {type: array, items: {type: string}}
        consoles: {type: boolean}
        ingest: {type: array, items: {type: array, items: {type: string}}}
        nodes:
          type: array
          items: {type: object, properties: {name: {type: string}, peer: {type: string}, http: {type: string}}}
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string}
        covered_until: {type: integer, format: int64, description: With 409 for a batch}
        server_time: {type: integer, format: int64, description: With 422 for a batch}
        oldest_window: {type: integer, format: int64, description: With 410}
        line: {type: integer, description: With a mistake in SQL}
        column: {type: integer}
