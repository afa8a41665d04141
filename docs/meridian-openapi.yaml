openapi: 3.1.0
info:
  title: Meridian
  version: 0.8.0
  description: Exact routes under live traffic. meridian.md explains runs and lookups, meridian-feeds.md the traffic, meridian-timetables.md the journeys, meridian-profiles.md other vehicles, and meridian-osrm.md the paths of OSRM's API.
servers:
  - url: http://127.0.0.1:7080
security:
  - {}
  - token: []
paths:
  /v1/route:
    get:
      operationId: route
      summary: The quickest route from a place or an origin. Give exactly one of from and origin.
      parameters:
        - { name: from, in: query, schema: { $ref: "#/components/schemas/Place" } }
        - { name: origin, in: query, schema: { type: string } }
        - { name: to, in: query, required: true, schema: { $ref: "#/components/schemas/Place" } }
        - $ref: "#/components/parameters/radius"
        - { name: path, in: query, schema: { type: boolean, default: false } }
        - { name: geometry, in: query, schema: { type: boolean, default: false } }
        - $ref: "#/components/parameters/stale"
        - $ref: "#/components/parameters/min_run"
        - $ref: "#/components/parameters/wait_ms"
        - $ref: "#/components/parameters/profile"
      responses:
        "200":
          description: The answer at one run.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Route" }
        default: { $ref: "#/components/responses/Error" }
  /v1/routes:
    post:
      operationId: routes
      summary: Many routes, all at one run. Each lookup has exactly one of from and origin.
      parameters:
        - $ref: "#/components/parameters/radius"
        - $ref: "#/components/parameters/stale"
        - $ref: "#/components/parameters/min_run"
        - $ref: "#/components/parameters/wait_ms"
        - $ref: "#/components/parameters/profile"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              maxItems: 1000
              items:
                type: object
                required: [to]
                additionalProperties: false
                properties:
                  from: { type: [string, integer], description: "A vertex id, or longitude,latitude." }
                  origin: { type: string }
                  to: { type: [string, integer], description: "A vertex id, or longitude,latitude." }
                  path: { type: boolean, default: false }
                  geometry: { type: boolean, default: false }
      responses:
        "200":
          description: For each lookup in turn, its route, or why a place or origin was not found.
          content:
            application/json:
              schema:
                type: object
                required: [run, routes]
                properties:
                  run: { $ref: "#/components/schemas/Whole" }
                  routes:
                    type: array
                    items:
                      oneOf:
                        - $ref: "#/components/schemas/Route"
                        - type: object
                          required: [error, message]
                          properties:
                            error: { type: string }
                            message: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/traffic:
    post:
      operationId: sendTraffic
      summary: Set, close, open or reset edges, with rows of from,to,weight.
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/sent_at"
        - $ref: "#/components/parameters/feed"
        - name: add
          in: query
          description: On an OpenStreetMap map, accept rows that name none of its segments.
          schema: { type: boolean, default: false }
        - $ref: "#/components/parameters/profile"
      requestBody: { $ref: "#/components/requestBodies/Csv" }
      responses:
        "200": { $ref: "#/components/responses/Receipt" }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: listTraffic
      summary: The edges that are closed, or whose weight is not the loaded one.
      parameters:
        - $ref: "#/components/parameters/stale"
        - $ref: "#/components/parameters/min_run"
        - $ref: "#/components/parameters/wait_ms"
        - $ref: "#/components/parameters/profile"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [run, rows]
                properties:
                  run: { $ref: "#/components/schemas/Whole" }
                  rows:
                    description: Each is from, to, and a weight or "closed".
                    type: array
                    items: { type: array, items: { type: [integer, string] } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }
  /v1/speeds:
    post:
      operationId: sendSpeeds
      summary: Set segments' speeds, with OSRM's rows of from_node,to_node,km/h.
      parameters:
        - { name: ttl, in: query, description: Seconds until the edges go back to their loaded weights., schema: { type: integer, minimum: 1, maximum: 315360000 } }
        - { name: observed_at, in: query, description: "RFC 3339, or seconds since 1970. No speed replaces one that was observed later.", schema: { type: string } }
        - { name: by, in: query, description: "With way, the rows are way_id,direction,km/h.", schema: { type: string, enum: [nodes, way], default: nodes } }
        - $ref: "#/components/parameters/sent_at"
        - $ref: "#/components/parameters/feed"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/profile"
      requestBody: { $ref: "#/components/requestBodies/Csv" }
      responses:
        "200": { $ref: "#/components/responses/Receipt" }
        default: { $ref: "#/components/responses/Error" }
  /v1/sectors:
    post:
      operationId: findSectors
      summary: The part of the index that holds each node or way. A dump costs least if it is sorted by that.
      parameters:
        - { name: by, in: query, description: "With way, the ids are those of ways.", schema: { type: string, enum: [nodes, way], default: nodes } }
      requestBody: { $ref: "#/components/requestBodies/Csv" }
      responses:
        "200":
          description: A sector for each line of the body, which has one id. An unknown id gets 0.
          content:
            application/json:
              schema:
                type: object
                required: [map, sectors]
                properties:
                  map: { type: string, description: Sectors stay the same for as long as this does. }
                  sectors: { type: array, items: { type: integer, minimum: 0, maximum: 1023 } }
        default: { $ref: "#/components/responses/Error" }
  /v1/incidents:
    get:
      operationId: incidents
      summary: The incidents that have not ended.
      parameters:
        - $ref: "#/components/parameters/stale"
        - $ref: "#/components/parameters/min_run"
        - $ref: "#/components/parameters/wait_ms"
        - $ref: "#/components/parameters/profile"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [run, incidents]
                properties:
                  run: { $ref: "#/components/schemas/Whole" }
                  incidents: { type: array, items: { $ref: "#/components/schemas/Incident" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }
  /v1/incidents/{id}:
    get:
      operationId: incident
      summary: One incident.
      parameters:
        - { name: id, in: path, required: true, schema: { type: string, maxLength: 200 } }
        - $ref: "#/components/parameters/stale"
        - $ref: "#/components/parameters/min_run"
        - $ref: "#/components/parameters/wait_ms"
        - $ref: "#/components/parameters/profile"
      responses:
        "200":
          description: The incident, with its run.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Incident" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: putIncident
      summary: Close some edges, in place of any incident with this id.
      parameters:
        - { name: id, in: path, required: true, schema: { type: string, maxLength: 200 } }
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/profile"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [edges]
              properties:
                edges: { type: array, minItems: 1, maxItems: 100000, items: { $ref: "#/components/schemas/Wholes" }, description: Pairs of ids. }
                ttl: { type: integer, minimum: 1, maximum: 315360000, description: Seconds until it ends by itself. }
      responses:
        "200": { $ref: "#/components/responses/Saved" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: endIncident
      summary: End an incident, if it exists.
      parameters:
        - { name: id, in: path, required: true, schema: { type: string, maxLength: 200 } }
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/profile"
      responses:
        "200": { $ref: "#/components/responses/Saved" }
        default: { $ref: "#/components/responses/Error" }
  /v1/table:
    get:
      operationId: table
      summary: The time from each place to each. Join ids with commas, and positions with bars.
      description: A lone position needs a decimal point, as in 7.0,43, because 7,43 is two ids.
      parameters:
        - { name: from, in: query, required: true, schema: { type: string }, example: "1,2" }
        - { name: to, in: query, required: true, schema: { type: string }, example: "7.42,43.73|7.43,43.74" }
        - $ref: "#/components/parameters/radius"
        - $ref: "#/components/parameters/stale"
        - $ref: "#/components/parameters/min_run"
        - $ref: "#/components/parameters/wait_ms"
        - $ref: "#/components/parameters/distances"
        - $ref: "#/components/parameters/profile"
      responses:
        "200": { $ref: "#/components/responses/Table" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: postTable
      summary: The same table, with its places in the body.
      parameters:
        - $ref: "#/components/parameters/distances"
        - $ref: "#/components/parameters/radius"
        - $ref: "#/components/parameters/stale"
        - $ref: "#/components/parameters/min_run"
        - $ref: "#/components/parameters/wait_ms"
        - $ref: "#/components/parameters/profile"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [from, to]
              additionalProperties: false
              properties:
                from: { $ref: "#/components/schemas/TableSide" }
                to: { $ref: "#/components/schemas/TableSide" }
      responses:
        "200": { $ref: "#/components/responses/Table" }
        default: { $ref: "#/components/responses/Error" }
  /v1/isochrone:
    get:
      operationId: isochrone
      summary: The areas that a place reaches, or is reached from, within some times. Give exactly one end. The stops, times and limits of journeys go with mode=transit, and radius with the car.
      parameters:
        - { name: mode, in: query, schema: { type: string, enum: [car, transit], default: car } }
        - $ref: "#/components/parameters/from_stop"
        - $ref: "#/components/parameters/to_stop"
        - $ref: "#/components/parameters/depart_at"
        - $ref: "#/components/parameters/arrive_by"
        - $ref: "#/components/parameters/change_s"
        - $ref: "#/components/parameters/walk_m"
        - $ref: "#/components/parameters/access_m"
        - $ref: "#/components/parameters/drive_m"
        - $ref: "#/components/parameters/max_changes"
        - { name: from, in: query, schema: { $ref: "#/components/schemas/Place" } }
        - { name: to, in: query, schema: { $ref: "#/components/schemas/Place" } }
        - name: seconds
          in: query
          required: true
          explode: false
          schema: { type: array, minItems: 1, maxItems: 10, items: { type: integer, minimum: 1, maximum: 86400 } }
        - $ref: "#/components/parameters/radius"
        - $ref: "#/components/parameters/stale"
        - $ref: "#/components/parameters/min_run"
        - $ref: "#/components/parameters/wait_ms"
        - $ref: "#/components/parameters/profile"
      responses:
        "200":
          description: GeoJSON, with a feature for each time. The largest comes first, and each covers the smaller ones.
          content:
            application/json:
              schema:
                type: object
                required: [type, run, resolution, features]
                properties:
                  type: { const: FeatureCollection }
                  run: { $ref: "#/components/schemas/Whole" }
                  from: { $ref: "#/components/schemas/Whole" }
                  to: { $ref: "#/components/schemas/Whole" }
                  from_snap: { $ref: "#/components/schemas/Snap" }
                  to_snap: { $ref: "#/components/schemas/Snap" }
                  resolution: { type: integer, description: The width of the grid's squares in metres. }
                  features:
                    type: array
                    items:
                      type: object
                      required: [type, properties, geometry]
                      properties:
                        type: { const: Feature }
                        properties: { type: object, properties: { seconds: { type: integer } } }
                        geometry: { type: object, description: A MultiPolygon. }
        default: { $ref: "#/components/responses/Error" }
  /v1/journeys:
    get:
      operationId: journeys
      summary: For each number of changes, the best journey by timetable, if it beats those with fewer.
      parameters:
        - $ref: "#/components/parameters/from_stop"
        - $ref: "#/components/parameters/to_stop"
        - { name: from, in: query, schema: { type: string }, description: "longitude,latitude, in place of from_stop." }
        - { name: to, in: query, schema: { type: string }, description: "longitude,latitude, in place of to_stop." }
        - $ref: "#/components/parameters/drive_m"
        - { name: geometry, in: query, schema: { type: boolean, default: false } }
        - $ref: "#/components/parameters/access_m"
        - $ref: "#/components/parameters/depart_at"
        - $ref: "#/components/parameters/arrive_by"
        - $ref: "#/components/parameters/change_s"
        - $ref: "#/components/parameters/walk_m"
        - $ref: "#/components/parameters/max_changes"
        - { name: within_s, in: query, schema: { type: integer, minimum: 1, maximum: 604800, default: 86400 }, description: "The most seconds between the given time and the journey's other end." }
        - $ref: "#/components/parameters/stale"
        - $ref: "#/components/parameters/min_run"
        - $ref: "#/components/parameters/wait_ms"
      responses:
        "200":
          description: The journeys at one run of the timetables, the fewest changes first.
          content:
            application/json:
              schema:
                type: object
                required: [run, journeys]
                properties:
                  run: { $ref: "#/components/schemas/Whole" }
                  road_run: { $ref: "#/components/schemas/Whole" }
                  journeys:
                    type: array
                    items:
                      type: object
                      required: [departure, arrival, changes, legs]
                      properties:
                        departure: { type: string, format: date-time }
                        arrival: { type: string, format: date-time }
                        changes: { type: integer }
                        legs: { type: array, items: { $ref: "#/components/schemas/Leg" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/gtfs-rt:
    post:
      operationId: postRealtime
      summary: Save the trip updates of a GTFS-Realtime message.
      parameters:
        - { name: feed, in: query, schema: { type: string, maxLength: 200, default: "" }, description: Its source. A full dataset replaces all that this one has said. }
        - { name: timetable, in: query, schema: { type: string }, description: "The only one in which to look for its ids. By default it is the one with the feed's name, or else all." }
        - { name: ttl, in: query, schema: { type: integer, minimum: 1, maximum: 315360000, default: 600 }, description: Seconds until its reports expire. }
        - $ref: "#/components/parameters/key"
      requestBody:
        required: true
        content: { application/x-protobuf: { schema: { type: string, format: binary } } }
      responses:
        "200":
          description: It is saved, but for the rejected entities.
          content:
            application/json:
              schema:
                type: object
                required: [run, accepted, rejected]
                properties:
                  run: { $ref: "#/components/schemas/Whole" }
                  accepted: { type: integer }
                  rejected:
                    type: array
                    items: { type: object, required: [entity, reason], properties: { entity: { type: string }, reason: { type: string } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/reach:
    get:
      operationId: reach
      summary: The vertices within an origin's limit.
      parameters:
        - { name: origin, in: query, required: true, schema: { type: string } }
        - { name: page_size, in: query, schema: { type: integer, minimum: 1, maximum: 100000, default: 10000 } }
        - $ref: "#/components/parameters/stale"
        - $ref: "#/components/parameters/min_run"
        - $ref: "#/components/parameters/wait_ms"
        - $ref: "#/components/parameters/profile"
      responses:
        "200":
          description: One page, with a time for each vertex.
          content:
            application/json:
              schema:
                type: object
                required: [run, vertices, times]
                properties:
                  run: { $ref: "#/components/schemas/Whole" }
                  vertices: { $ref: "#/components/schemas/Wholes" }
                  times: { $ref: "#/components/schemas/Wholes" }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }
  /v1/origins:
    get:
      operationId: listOrigins
      summary: Every origin, by name.
      parameters:
        - $ref: "#/components/parameters/profile"
      responses:
        "200":
          description: The origins of a fresh run.
          content:
            application/json:
              schema:
                type: object
                required: [origins]
                properties:
                  origins:
                    type: array
                    items:
                      type: object
                      required: [name, vertices, limit]
                      properties:
                        name: { type: string }
                        vertices: { $ref: "#/components/schemas/Wholes" }
                        limit: { $ref: "#/components/schemas/WholeOrNull" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: defineOrigins
      summary: Add or replace origins, with rows of origin,vertex,limit.
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/profile"
      requestBody: { $ref: "#/components/requestBodies/Csv" }
      responses:
        "200": { $ref: "#/components/responses/Saved" }
        default: { $ref: "#/components/responses/Error" }
  /v1/origins/{name}:
    delete:
      operationId: removeOrigin
      summary: Remove an origin, if it exists.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/profile"
      responses:
        "200": { $ref: "#/components/responses/Saved" }
        default: { $ref: "#/components/responses/Error" }
  /v1/roads:
    get:
      operationId: roads
      summary: The edges that touch a box, fastest first.
      parameters:
        - { name: box, in: query, required: true, schema: { type: string }, example: "7.40,43.72,7.44,43.75" }
        - { name: most, in: query, schema: { type: integer, minimum: 1, maximum: 100000, default: 10000 } }
        - { name: closed, in: query, description: Lists only the closed edges and in no order., schema: { type: boolean, default: false } }
        - $ref: "#/components/parameters/stale"
        - $ref: "#/components/parameters/min_run"
        - $ref: "#/components/parameters/wait_ms"
        - $ref: "#/components/parameters/profile"
      responses:
        "200":
          description: >-
            Each road is its two ids as strings, the longitude and latitude of each end, its weight
            (-1 if closed) and its loaded weight (-1 if added since).
          content:
            application/json:
              schema:
                type: object
                required: [run, roads]
                properties:
                  more: { type: boolean, description: "With closed=true, whether the search stopped at a limit. A smaller box gives the rest." }
                  run: { $ref: "#/components/schemas/Whole" }
                  roads: { type: array, items: { type: array, items: { type: [string, number] } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/feed-end:
    get:
      operationId: feedEnd
      summary: For the Kafka reader, how far the space has had a partition.
      parameters:
        - $ref: "#/components/parameters/feed"
      responses:
        "200":
          description: What the space knows of the feed.
          content:
            application/json:
              schema:
                type: object
                properties:
                  offset: { $ref: "#/components/schemas/Whole", description: The rows before this offset are saved. }
                  offered: { $ref: "#/components/schemas/Whole", description: The rows before this offset may be saved. }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: raiseFeed
      summary: For the Kafka reader, stores a feed's offset, unless the space has a higher one.
      parameters:
        - $ref: "#/components/parameters/feed"
      responses:
        "200":
          description: The offset that was given. The feed has come at least so far.
          content:
            application/json:
              schema: { type: object, properties: { offset: { $ref: "#/components/schemas/Whole" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/regions:
    get:
      operationId: regions
      summary: The regions and their services; none if this service holds the whole map.
      parameters:
        - { name: at, in: query, description: List only the region that is best for this place., schema: { $ref: "#/components/schemas/Place" } }
      responses:
        "200":
          description: The regions, in order.
          content:
            application/json:
              schema:
                type: object
                required: [regions]
                properties:
                  regions:
                    type: array
                    items:
                      type: object
                      required: [region, services]
                      properties:
                        region: { type: integer, minimum: 1 }
                        bounds: { description: "West, south, east and north, if there are coordinates.", type: array, items: { type: number } }
                        ids:
                          description: The first and last of each span of ids whose vertices are mostly this region's. Left out with `at`, and if ids do not run across the map.
                          type: array
                          items: { type: array, items: { $ref: "#/components/schemas/Whole" } }
                        services:
                          type: array
                          items:
                            type: object
                            required: [url, up]
                            properties:
                              url: { type: string }
                              up: { type: boolean }
        default: { $ref: "#/components/responses/Error" }
  /v1/status:
    get:
      operationId: status
      summary: The last finished run that this service knows, and what is loaded. With timetables and no map, it has only run and transit.
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema:
                type: object
                required: [run]
                properties:
                  profiles:
                    description: Each loaded profile but the car, by its name.
                    type: object
                    additionalProperties:
                      type: object
                      required: [run, edges, shares_traffic]
                      properties:
                        run: { $ref: "#/components/schemas/Whole" }
                        edges: { $ref: "#/components/schemas/Whole" }
                        shares_traffic: { type: boolean }
                        failed_tasks: { $ref: "#/components/schemas/Whole" }
                        needs_rebuild: { type: boolean }
                        warm: { type: boolean }
                        warning: { type: string }
                  transit:
                    type: object
                    required: [run, reports, timetables]
                    properties:
                      run: { $ref: "#/components/schemas/Whole" }
                      reports: { type: integer, description: The live reports in force. }
                      bounds: { description: "West, south, east and north of the stops.", type: array, items: { type: number } }
                      timetables:
                        type: array
                        items: { type: object, properties: { name: { type: string }, stops: { type: integer }, trips: { type: integer } } }
                  run: { $ref: "#/components/schemas/Whole" }
                  failed_tasks: { $ref: "#/components/schemas/Whole" }
                  vertices: { $ref: "#/components/schemas/Whole" }
                  edges: { $ref: "#/components/schemas/Whole" }
                  bounds: { description: "West, south, east and north.", type: array, items: { type: number } }
                  map: { type: boolean, description: Whether the graph came from OpenStreetMap. }
                  warm: { type: boolean }
                  region: { type: string, description: "I/N, if it holds one region." }
                  warning: { type: string, description: "What to do, if the cache cannot hold its share or the rules wait for an upgrade." }
                  space: { type: string }
                  space_id: { type: integer, description: It changes when the space is restored or made again. }
                  clock_ms: { type: integer, description: "The time at this service, in milliseconds since 1970." }
                  takes_feed: { type: boolean, description: Whether the space keeps what the parameter feed says. }
                  accepted_losses: { type: integer, description: How many losses of data were accepted in this space. }
                  needs_rebuild: { type: boolean, description: Whether lookups are refused because of such a loss. }
                  cluster: { type: string, description: "The cluster's id." }
                  pid: { $ref: "#/components/schemas/Whole" }
                  cpu_seconds: { type: number }
        default: { $ref: "#/components/responses/Error" }
  /health:
    get:
      operationId: health
      security: []
      summary: Whether the process runs.
      responses:
        "200": { description: It does. }
  /ready:
    get:
      operationId: ready
      security: []
      summary: Whether a graph, or else a timetable, is loaded, the cache is warm, and the service keeps up with its twins.
      responses:
        "200": { description: All are so. }
        "503": { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: metrics
      summary: Figures for Prometheus.
      responses:
        "200": { description: Prometheus text., content: { text/plain: { schema: { type: string } } } }
components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: Needed by a service that has credentials. }
  parameters:
    profile:
      name: profile
      in: query
      description: Who travels; 404 `unknown_profile` if it is not loaded. Traffic and incidents for the car apply to every profile that drives, and those profiles take no rows of their own.
      schema: { type: string, default: car }
    radius:
      name: radius
      in: query
      description: How many metres a position may be from a road.
      schema: { type: integer, minimum: 0, default: 10000 }
    from_stop:
      name: from_stop
      in: query
      description: A stop's or station's id, or TIMETABLE:ID.
      schema: { type: string }
    to_stop:
      name: to_stop
      in: query
      schema: { type: string }
    drive_m: { name: drive_m, in: query, schema: { type: integer, minimum: 0, maximum: 20000, default: 0 }, description: The radius in metres within which the rider may drive to the first stop. }
    access_m:
      name: access_m
      in: query
      description: The longest walk in metres between a position and a stop.
      schema: { type: integer, minimum: 0, maximum: 5000, default: 1000 }
    depart_at:
      name: depart_at
      in: query
      description: The earliest departure. By default it is now.
      schema: { type: string, format: date-time }
    arrive_by:
      name: arrive_by
      in: query
      description: The latest arrival, in place of depart_at.
      schema: { type: string, format: date-time }
    change_s:
      name: change_s
      in: query
      description: The least seconds for a change of which the feed says nothing.
      schema: { type: integer, minimum: 0, maximum: 86400, default: 60 }
    walk_m:
      name: walk_m
      in: query
      description: The longest walk in metres between two stops that the feed does not join.
      schema: { type: integer, minimum: 0, maximum: 2000, default: 400 }
    max_changes:
      name: max_changes
      in: query
      schema: { type: integer, minimum: 0, maximum: 30, default: 12 }
    distances:
      name: distances
      in: query
      description: Give the routes' lengths too. The graph must have coordinates.
      schema: { type: boolean, default: false }
    feed:
      name: feed
      in: query
      description: Where a Kafka reader's request ends. Its rows are not saved if that offset has been reached before, and the reply waits for their run. A repeat says -again. It ends with the ids of the cluster and the space, and any other space answers 503.
      schema: { type: string, pattern: "^[0-9a-f]{1,16}-[0-9]{1,18}(-again)?-in-.+$" }
    sent_at:
      name: sent_at
      in: query
      description: The sender's time, in milliseconds since 1970. The request gets 503 if that is over 10 s ago or 5 s ahead, and no row applies over 20 s after it.
      schema: { $ref: "#/components/schemas/Whole" }
    stale:
      name: stale
      in: query
      description: With `ok`, do not wait for the writes acknowledged before this request. The default is `no`, unless the service has `--stale ok`.
      schema: { type: string, enum: ["ok", "no"] }
    min_run:
      name: min_run
      in: query
      description: Wait for this run.
      schema: { $ref: "#/components/schemas/Whole" }
    wait_ms:
      name: wait_ms
      in: query
      description: How long to wait for the run, or for a tuple that is not cached, before replying 503. A tuple gets at least 2 s.
      schema: { type: integer, minimum: 0, maximum: 600000, default: 15000 }
    key:
      name: Idempotency-Key
      in: header
      description: A request repeated under one key within 10 minutes applies once.
      schema: { type: string, minLength: 1, maxLength: 255 }
  requestBodies:
    Csv:
      required: true
      content: { text/csv: { schema: { type: string } } }
  responses:
    Receipt:
      description: The rows are saved, except those rejected.
      content:
        application/json:
          schema:
            type: object
            required: [runs, rejected]
            properties:
              runs:
                description: For each row, the first run that includes it; null if it is rejected.
                type: array
                items: { $ref: "#/components/schemas/WholeOrNull" }
              rejected:
                type: array
                items:
                  type: object
                  required: [row, reason]
                  properties:
                    row: { type: integer, minimum: 1 }
                    reason: { type: string }
              warnings:
                description: Saved rows that name an edge that was not loaded; as row 0, ignored columns.
                type: array
                items:
                  type: object
                  required: [row, reason]
                  properties:
                    row: { type: integer, minimum: 0 }
                    reason: { type: string }
    Table:
      description: One row of times for each start; null is unreachable.
      content:
        application/json:
          schema:
            type: object
            required: [run, from, to, times]
            properties:
              run: { $ref: "#/components/schemas/Whole" }
              from: { $ref: "#/components/schemas/Wholes" }
              to: { $ref: "#/components/schemas/Wholes" }
              from_snap_distances: { type: array, items: { type: number }, description: "Metres, if a start was a position." }
              to_snap_distances: { type: array, items: { type: number }, description: "Metres, if an end was a position." }
              from_snap_closed: { type: array, items: { type: boolean }, description: "For each start, whether its road is closed; absent if none is." }
              to_snap_closed: { type: array, items: { type: boolean }, description: "For each end, whether its road is closed; absent if none is." }
              times:
                type: array
                items: { type: array, items: { $ref: "#/components/schemas/WholeOrNull" } }
              distances:
                description: The lengths of the same routes in metres, with distances=true.
                type: array
                items: { type: array, items: { type: [number, "null"] } }
    Saved:
      description: The change is saved, and answers include it from this run.
      content:
        application/json:
          schema:
            type: object
            required: [run]
            properties:
              run: { $ref: "#/components/schemas/Whole" }
              warnings: { type: array, items: { type: string } }
    Error:
      description: 400 malformed, 401 no token, 403 too low a role or another site's page, 404 unknown, 409 the map must be released again or the idempotency key was used before a loss, 413 too large, 429 busy, 503 unavailable.
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error: { type: string }
              message: { type: string }
              cause: { enum: [no_room, late], description: "`no_room` on a 413 that smaller requests would get too; `late` on a 503 for an old `sent_at`, which has changed nothing" }
              late_ms: { type: string, description: "With `late`, the request's age" }
  schemas:
    Leg:
      type: object
      required: [mode, trip, from_stop, to_stop, from, to, departure, arrival]
      properties:
        mode: { type: string, enum: [ride, walk, drive] }
        trip: { type: [string, "null"] }
        from_stop: { type: [string, "null"] }
        to_stop: { type: [string, "null"] }
        from_name: { type: string }
        to_name: { type: string }
        from: { type: array, items: { type: number }, description: Longitude and latitude. }
        to: { type: array, items: { type: number } }
        departure: { type: string, format: date-time }
        arrival: { type: string, format: date-time }
        planned_departure: { type: [string, "null"], format: date-time, description: Null for a trip that was added or replaced. }
        planned_arrival: { type: [string, "null"], format: date-time }
        live: { type: boolean, description: Whether a report on the trip is in force. }
        timetable: { type: string }
        route: { type: string }
        route_name: { type: string }
        route_type: { type: integer }
        headsign: { type: string, description: What the vehicle shows where the ride begins. }
        geometry: { type: array, items: { type: array, items: { type: number } } }
    Incident:
      type: object
      required: [id, edges]
      properties:
        run: { $ref: "#/components/schemas/Whole" }
        id: { type: string }
        edges: { type: array, items: { $ref: "#/components/schemas/Wholes" } }
        ends_at: { type: string, format: date-time }
    Route:
      type: object
      required: [run, reachable, time]
      properties:
        run: { $ref: "#/components/schemas/Whole" }
        reachable: { type: boolean }
        time: { $ref: "#/components/schemas/WholeOrNull" }
        zone_crossings: { type: integer, minimum: 1, description: "How many destination-only zones the route crosses. Left out if it crosses none." }
        from: { $ref: "#/components/schemas/Whole", description: Only if a place was a position. }
        to: { $ref: "#/components/schemas/Whole", description: Only if a place was a position. }
        from_snap: { $ref: "#/components/schemas/Snap" }
        to_snap: { $ref: "#/components/schemas/Snap" }
        length: { type: number, description: "Metres. Given with a position or geometry, and on a map with a path." }
        path: { $ref: "#/components/schemas/Wholes" }
        geometry:
          description: The longitude and latitude of each vertex of the path, with its ends where they snapped.
          type: array
          items: { type: array, items: { type: number }, minItems: 2, maxItems: 2 }
    Snap:
      description: Where a position was put, how many metres away, and whether that road is part of a connected network.
      type: object
      required: [position, distance, connected]
      properties:
        position: { type: array, items: { type: number }, minItems: 2, maxItems: 2 }
        distance: { type: number }
        connected: { type: boolean }
        closed: { type: boolean, description: True if traffic has closed that road; otherwise absent. }
    Whole: { type: integer, format: int64, minimum: 0 }
    WholeOrNull: { type: [integer, "null"], format: int64, minimum: 0 }
    Wholes: { type: array, items: { $ref: "#/components/schemas/Whole" } }
    Next: { type: string, description: The URL of the next page; absent on the last. It gets 404 expired once another map is served. }
    Place:
      type: string
      description: A vertex id, or longitude,latitude in degrees. That means the nearest point of a road on a map, and the nearest vertex in a DIMACS graph.
      examples: ["42", "7.42,43.73"]
    TableSide:
      description: Each place is a vertex id, [longitude,latitude], or either as a string.
      type: array
      minItems: 1
      maxItems: 5000
      items:
        oneOf:
          - $ref: "#/components/schemas/Whole"
          - $ref: "#/components/schemas/Place"
          - { type: array, items: { type: number }, minItems: 2, maxItems: 2 }
