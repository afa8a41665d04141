openapi: 3.1.0
info:
  title: Blackboard
  version: 0.8.0
  description: The tuples of any space, on any node. http.md explains JSON for tuples, errors and retries.
servers:
  - url: http://127.0.0.1:7101
security:
  - {}
  - token: []
paths:
  /v1/spaces:
    get:
      operationId: listSpaces
      summary: Every space.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Spaces" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}:
    parameters:
      - { $ref: "#/components/parameters/space" }
    get:
      operationId: describeSpace
      summary: A space with its types, rules and queries.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Space" } } } }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: deploy
      summary: Creates or upgrades a space from a jar or one source file.
      parameters:
        - { $ref: "#/components/parameters/partitions" }
        - { $ref: "#/components/parameters/replicas" }
        - { $ref: "#/components/parameters/traced" }
        - { $ref: "#/components/parameters/source" }
        - { $ref: "#/components/parameters/keep_fields" }
        - { $ref: "#/components/parameters/expire_rows" }
      requestBody: { required: true, content: { application/octet-stream: {} } }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Space" } } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: drop
      summary: Deletes a space and all its tuples.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Empty" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/rollback:
    parameters:
      - { $ref: "#/components/parameters/space" }
    post:
      operationId: rollback
      summary: Goes back to the previous program, or to that of a revision.
      parameters:
        - { $ref: "#/components/parameters/revision" }
        - { $ref: "#/components/parameters/hide_tuples" }
        - { $ref: "#/components/parameters/keep_fields" }
        - { $ref: "#/components/parameters/expire_rows" }
        - { $ref: "#/components/parameters/idempotency_key" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Space" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/rules/{rule}/pause:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/rule" }
    post:
      operationId: pauseRule
      summary: Stops a rule from firing.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Space" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/rules/{rule}/resume:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/rule" }
    post:
      operationId: resumeRule
      summary: Lets a rule fire again.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Space" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/tuples/{type}:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/type" }
    post:
      operationId: write
      summary: Writes tuples, and replies once all are durable.
      parameters:
        - { $ref: "#/components/parameters/idempotency_key" }
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/TupleArray" } } } }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Saved" } } } }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: read
      summary: The matches of one consistent state.
      parameters:
        - { $ref: "#/components/parameters/fields" }
        - { $ref: "#/components/parameters/at_key" }
        - { $ref: "#/components/parameters/order_by" }
        - { $ref: "#/components/parameters/from_value" }
        - { $ref: "#/components/parameters/below_value" }
        - { $ref: "#/components/parameters/wait_ms" }
        - { $ref: "#/components/parameters/page_size" }
        - { $ref: "#/components/parameters/page_cursor" }
        - { $ref: "#/components/parameters/at_goal" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Page" } } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: remove
      summary: Removes the row at a table's key.
      parameters:
        - { $ref: "#/components/parameters/fields" }
        - { $ref: "#/components/parameters/at_key" }
        - { $ref: "#/components/parameters/at_row" }
        - { $ref: "#/components/parameters/idempotency_key" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Saved" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/tuples/{type}/count:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/type" }
    get:
      operationId: count
      summary: Counts the matches.
      parameters:
        - { $ref: "#/components/parameters/at_goal" }
        - { $ref: "#/components/parameters/fields" }
        - { $ref: "#/components/parameters/at_key" }
        - { $ref: "#/components/parameters/order_by" }
        - { $ref: "#/components/parameters/from_value" }
        - { $ref: "#/components/parameters/below_value" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Count" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/tuples/{type}/take:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/type" }
    post:
      operationId: take
      summary: Consumes a match, or several from one partition.
      parameters:
        - { $ref: "#/components/parameters/fields" }
        - { $ref: "#/components/parameters/at_key" }
        - { $ref: "#/components/parameters/order_by" }
        - { $ref: "#/components/parameters/from_value" }
        - { $ref: "#/components/parameters/below_value" }
        - { $ref: "#/components/parameters/wait_ms" }
        - { $ref: "#/components/parameters/max_tuples" }
        - { $ref: "#/components/parameters/idempotency_key" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Page" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/tuples/{type}/lease:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/type" }
    post:
      operationId: lease
      summary: Sets a match aside, or several from one partition, each until its lease is completed or runs out.
      parameters:
        - { $ref: "#/components/parameters/fields" }
        - { $ref: "#/components/parameters/at_key" }
        - { $ref: "#/components/parameters/order_by" }
        - { $ref: "#/components/parameters/from_value" }
        - { $ref: "#/components/parameters/below_value" }
        - { $ref: "#/components/parameters/wait_ms" }
        - { $ref: "#/components/parameters/lease_ms" }
        - { $ref: "#/components/parameters/max_tuples" }
        - { $ref: "#/components/parameters/idempotency_key" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Leased" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/leases/complete:
    parameters:
      - { $ref: "#/components/parameters/space" }
    post:
      operationId: completeMany
      summary: Completes many leases, each atomically by itself. Safe to repeat.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Completions" } } } }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Expired" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/leases/renew:
    parameters:
      - { $ref: "#/components/parameters/space" }
    post:
      operationId: renewMany
      summary: Makes many leases run out this long from now.
      parameters:
        - { $ref: "#/components/parameters/lease_ms" }
        - { $ref: "#/components/parameters/idempotency_key" }
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Leases" } } } }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Expired" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/leases/release:
    parameters:
      - { $ref: "#/components/parameters/space" }
    post:
      operationId: releaseMany
      summary: Returns many leased tuples to their bags.
      parameters:
        - { $ref: "#/components/parameters/idempotency_key" }
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Leases" } } } }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Expired" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/leases/{lease}/complete:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/lease" }
    post:
      operationId: complete
      summary: Consumes the leased tuple and emits the outputs atomically. Safe to repeat.
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/Outputs" } } } }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Empty" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/leases/{lease}/renew:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/lease" }
    post:
      operationId: renew
      summary: Makes the lease run out this long from now.
      parameters:
        - { $ref: "#/components/parameters/lease_ms" }
        - { $ref: "#/components/parameters/idempotency_key" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Empty" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/leases/{lease}/release:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/lease" }
    post:
      operationId: release
      summary: Returns the leased tuple to its bag.
      parameters:
        - { $ref: "#/components/parameters/idempotency_key" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Empty" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/tuples/{type}/watch:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/type" }
    post:
      operationId: watch
      summary: Starts to record the matches that arrive.
      parameters:
        - { $ref: "#/components/parameters/fields" }
        - { $ref: "#/components/parameters/at_key" }
        - { $ref: "#/components/parameters/order_by" }
        - { $ref: "#/components/parameters/from_value" }
        - { $ref: "#/components/parameters/below_value" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Events" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/watches/{cursor}:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/cursor" }
    get:
      operationId: poll
      summary: The events after a cursor. Earlier ones may then be forgotten.
      parameters:
        - { $ref: "#/components/parameters/wait_ms" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Events" } } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: unwatch
      summary: Ends a watch.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Empty" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/await:
    parameters:
      - { $ref: "#/components/parameters/space" }
    post:
      operationId: await
      summary: Waits until no task can fire; by default for 10 s.
      parameters:
        - { $ref: "#/components/parameters/at_goal" }
        - { $ref: "#/components/parameters/wait_ms" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Progress" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/queries/{query}:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/query" }
    post:
      operationId: query
      summary: Runs one of the program's queries on a fresh snapshot.
      parameters:
        - { $ref: "#/components/parameters/at_goal" }
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/Tuple" } } } }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Answer" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/tuples/{type}/explain:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/type" }
    get:
      operationId: explain
      summary: Why the matches have not fired; by default 100 of them, and at most 1,000 from each partition.
      parameters:
        - { $ref: "#/components/parameters/fields" }
        - { $ref: "#/components/parameters/at_key" }
        - { $ref: "#/components/parameters/order_by" }
        - { $ref: "#/components/parameters/from_value" }
        - { $ref: "#/components/parameters/below_value" }
        - { $ref: "#/components/parameters/max_tuples" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Explanations" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/parked:
    parameters:
      - { $ref: "#/components/parameters/space" }
    get:
      operationId: listParked
      summary: The tasks that failed.
      parameters:
        - { $ref: "#/components/parameters/max_tasks" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Parked" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/parked/{task}/retry:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/task" }
    post:
      operationId: retryParked
      summary: Tries a parked task again.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Unparked" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/parked/{task}/discard:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/task" }
    post:
      operationId: discardParked
      summary: Removes a parked task's trigger.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Unparked" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/in-doubt:
    parameters:
      - { $ref: "#/components/parameters/space" }
    get:
      operationId: listInDoubt
      summary: The taken tuples whose delivery was never confirmed.
      parameters:
        - { $ref: "#/components/parameters/max_tuples" }
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/InDoubt" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/in-doubt/{tuple}/return:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/tuple" }
    post:
      operationId: returnInDoubt
      summary: Puts a tuple back that its taker never got.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Resolved" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/in-doubt/{tuple}/discard:
    parameters:
      - { $ref: "#/components/parameters/space" }
      - { $ref: "#/components/parameters/tuple" }
    post:
      operationId: discardInDoubt
      summary: Forgets a tuple that its taker did get.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Resolved" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/spaces/{space}/stats:
    parameters:
      - { $ref: "#/components/parameters/space" }
    get:
      operationId: stats
      summary: Figures summed over the partitions that answer.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Stats" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster:
    get:
      operationId: cluster
      summary: The nodes and partitions. Needs no majority.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Cluster" } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster/map:
    get:
      operationId: clusterMap
      summary: The nodes, and where each partition should be, as this node last heard. Asks no other node.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/ClusterMap" } } } }
        default: { $ref: "#/components/responses/Error" }
  /health:
    get:
      operationId: health
      security: []
      summary: Whether this node answers.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Node" } } } }
        default: { $ref: "#/components/responses/Error" }
  /ready:
    get:
      operationId: readiness
      security: []
      summary: Whether this node has caught up.
      responses:
        "200": { description: Done., content: { application/json: { schema: { $ref: "#/components/schemas/Node" } } } }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics.
      responses:
        "200": { description: Done., content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Error" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    space: { name: space, in: path, required: true, schema: { type: string } }
    type: { name: type, in: path, required: true, description: A record's simple name., schema: { type: string } }
    rule: { name: rule, in: path, required: true, schema: { type: string } }
    lease: { name: lease, in: path, required: true, schema: { type: string } }
    cursor: { name: cursor, in: path, required: true, schema: { type: string } }
    query: { name: query, in: path, required: true, description: The name of the question's record., schema: { type: string } }
    tuple: { name: tuple, in: path, required: true, description: An id from the list or the word all., schema: { type: string } }
    task: { name: task, in: path, required: true, description: An id from the list or the word all., schema: { type: string } }
    fields:
      name: fields
      in: query
      description: Any field=value, or field.wait_ms=value for one with the name of an option. A string, an enum, a time or a UUID is written bare, and any other value as JSON.
      style: form
      explode: true
      schema: { type: object, additionalProperties: { type: string } }
    idempotency_key: { name: Idempotency-Key, in: header, schema: { type: string, minLength: 1, maxLength: 255 } }
    at_key: { name: at_key, in: query, schema: { type: string } }
    order_by: { name: order_by, in: query, description: "A field by which an index is sorted. After a minus sign, the greatest value comes first.", schema: { type: string } }
    from_value: { name: from_value, in: query, description: "The least value of that field that matches.", schema: { type: string } }
    below_value: { name: below_value, in: query, description: "Only lesser values of that field match.", schema: { type: string } }
    at_row: { name: at_row, in: query, schema: { type: integer, format: int64, default: 0 } }
    wait_ms: { name: wait_ms, in: query, schema: { type: integer, minimum: 0, maximum: 600000 } }
    page_size: { name: page_size, in: query, schema: { type: integer, minimum: 1, maximum: 100000, default: 10000 } }
    at_goal: { name: at_goal, in: query, description: The goal in the reply to an earlier try. This one waits only for what that one did., schema: { type: string } }
    page_cursor: { name: page_cursor, in: query, schema: { type: string } }
    max_tuples: { name: max_tuples, in: query, schema: { type: integer, minimum: 1, maximum: 100000 } }
    max_tasks: { name: max_tasks, in: query, schema: { type: integer, minimum: 1, maximum: 100000, default: 100 } }
    lease_ms: { name: lease_ms, in: query, schema: { type: integer, minimum: 1, maximum: 604800000, default: 30000 } }
    partitions: { name: partitions, in: query, schema: { type: integer, minimum: 1, maximum: 16384 } }
    replicas: { name: replicas, in: query, schema: { type: integer, enum: [3, 5] } }
    traced: { name: traced, in: query, schema: { type: boolean, default: false } }
    source: { name: source, in: query, schema: { type: string, examples: [Bank.java] } }
    revision: { name: revision, in: query, schema: { type: integer, minimum: 1 } }
    keep_fields: { name: keep_fields, in: query, description: Go ahead even if rules that lack a field could copy or swap its records. Each row keeps its own value., schema: { type: boolean } }
    expire_rows: { name: expire_rows, in: query, description: Go ahead even if a new expiry or deadline hits stored tuples at once or misses rows without a time., schema: { type: boolean } }
    hide_tuples: { name: hide_tuples, in: query, description: Go back even if that hides the tuples of types that the earlier program lacks., schema: { type: boolean } }
  responses:
    Error:
      description: 400, 404, 413, 429 or 503; 401 or 403 for access; 405, 408, 414, 415, 431 or 501 for a fault in the HTTP itself.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
  schemas:
    Tuple: { type: object, description: The fields of one record. }
    TupleArray: { type: array, items: { $ref: "#/components/schemas/Tuple" } }
    Outputs: { type: object, description: Tuples by the name of their bag., additionalProperties: { $ref: "#/components/schemas/TupleArray" } }
    Empty: { type: object }
    Error:
      type: object
      required: [error, message]
      properties:
        error: { type: string }
        message: { type: string }
        goal: { type: string }
    Saved:
      type: object
      required: [version]
      properties:
        saved: { type: integer, format: int64 }
        version: { type: integer, format: int64 }
    Page:
      type: object
      required: [tuples]
      properties:
        tuples: { $ref: "#/components/schemas/TupleArray" }
        next: { type: string }
    Count:
      type: object
      required: [count]
      properties:
        count: { type: integer, format: int64 }
    Leased:
      type: object
      required: [tuples]
      properties:
        tuples: { $ref: "#/components/schemas/TupleArray" }
        lease: { type: string, description: "The one lease, unless max_tuples was over 1." }
        leases: { $ref: "#/components/schemas/Leases" }
        deliveries: { type: array, items: { type: integer }, description: "How often each tuple has been leased, this time included." }
    Leases: { type: array, items: { type: string } }
    Completions:
      type: array
      items:
        type: object
        required: [lease]
        properties:
          lease: { type: string }
          outputs: { $ref: "#/components/schemas/Outputs" }
    Expired:
      type: object
      required: [expired]
      properties:
        expired: { $ref: "#/components/schemas/Leases" }
    Events:
      type: object
      required: [cursor]
      properties:
        tuples: { $ref: "#/components/schemas/TupleArray" }
        cursor: { type: string }
    Progress:
      type: object
      required: [finished, failed_tasks]
      properties:
        finished: { type: boolean }
        failed_tasks: { type: integer, format: int64 }
        reason: { type: string }
        goal: { type: string }
    Answer:
      type: object
      required: [answer]
      properties:
        answer: {}
    Explanations:
      type: object
      required: [tuples]
      properties:
        tuples: { type: array, items: { $ref: "#/components/schemas/Explanation" } }
    Explanation:
      type: object
      required: [tuple, partition, reasons]
      properties:
        tuple: { $ref: "#/components/schemas/Tuple" }
        partition: { type: integer, format: int64 }
        reasons: { type: array, items: { type: string } }
    Parked:
      type: object
      required: [total, tasks]
      properties:
        total: { type: integer, format: int64 }
        tasks: { type: array, items: { $ref: "#/components/schemas/ParkedTask" } }
    ParkedTask:
      type: object
      required: [id, partition, rule, type, trigger, error, stack]
      properties:
        id: { type: string }
        partition: { type: integer, format: int64 }
        rule: { type: string }
        type: { type: string }
        trigger: { $ref: "#/components/schemas/Tuple" }
        error: { type: string }
        stack: { type: array, items: { type: string }, description: "The program's frames, and then each cause with its own." }
    InDoubt:
      type: object
      required: [total, tuples]
      properties:
        total: { type: integer, format: int64 }
        tuples: { type: array, items: { $ref: "#/components/schemas/TupleInDoubt" } }
    TupleInDoubt:
      type: object
      required: [id, partition, type, tuple, age_ms, reached_nobody]
      properties:
        id: { type: string }
        partition: { type: integer, format: int64 }
        type: { type: string }
        tuple: { $ref: "#/components/schemas/Tuple" }
        age_ms: { type: integer, format: int64, description: About how long ago it was taken. }
        reached_nobody: { type: boolean, description: Whether its taker has said so since. }
        obstacle: { type: [string, "null"], description: Why it cannot go back. }
    Resolved:
      type: object
      properties:
        returned: { type: integer, format: int64 }
        left: { type: integer, format: int64, description: Those that could not go back. }
        discarded: { type: integer, format: int64 }
    Unparked:
      type: object
      properties:
        retried: { type: integer, format: int64 }
        discarded: { type: integer, format: int64 }
    Spaces:
      type: object
      required: [spaces]
      properties:
        spaces: { type: array, items: { $ref: "#/components/schemas/Space" } }
    Space:
      type: object
      required: [name, partitions, revision, program, traced, paused_rules]
      properties:
        name: { type: string }
        partitions: { type: integer, format: int64 }
        revision: { type: integer, format: int64 }
        program: { type: string }
        traced: { type: boolean }
        paused_rules: { type: array, items: { type: string } }
        in_runs: { type: boolean }
        types: { type: array, items: { type: object } }
        rules: { type: array, items: { type: object } }
        queries: { type: array, items: { type: object } }
    Stats:
      type: object
      required: [version, size_bytes, backlog, oldest_wait_ms, parked, in_doubt, tuples, rules, hot_keys, partitions]
      properties:
        version: { type: integer, format: int64 }
        size_bytes: { type: integer, format: int64 }
        backlog: { type: integer, format: int64 }
        oldest_wait_ms: { type: integer, format: int64 }
        parked: { type: integer, format: int64 }
        in_doubt: { type: integer, format: int64 }
        tuples: { type: object }
        rules: { type: array, items: { type: object } }
        hot_keys: { type: array, items: { type: object } }
        partitions: { type: array, items: { type: object } }
    Cluster:
      type: object
      required: [healthy, replicated, available, stalled, level, finalized, problems, links, nodes, spaces]
      properties:
        healthy: { type: boolean, description: "Whether it is replicated and not stalled, and no removal has left it one node." }
        replicated: { type: boolean, description: Whether every replica has caught up. }
        available: { type: boolean }
        stalled: { type: boolean, description: Whether some space has waited 2 s for a run to end. }
        links: { type: array, items: { type: object }, description: The cut and lossy links between nodes. }
        level: { type: integer, description: The level of the formats that the cluster writes. }
        finalized: { type: boolean, description: False until `cluster finalize` ends a rolling upgrade. }
        problems: { type: array, items: { type: string } }
        nodes: { type: array, items: { type: object } }
        spaces: { type: array, items: { type: object } }
    ClusterMap:
      type: object
      required: [nodes, spaces]
      properties:
        nodes: { type: array, items: { type: object } }
        spaces: { type: array, items: { type: object } }
    Node:
      type: object
      required: [node]
      properties:
        node: { type: integer, format: int64 }
