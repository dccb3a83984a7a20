openapi: 3.1.0
info:
  title: gridse
  version: "1"
  description: >-
    The API of every gateway. http-api.md explains its use, the formats and the limits. HEAD works wherever GET does.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://127.0.0.1:7400
security:
  - token: [viewer]

paths:
  /readyz:
    get:
      operationId: getReadiness
      summary: Whether a snapshot sent now would be published
      security: []
      responses:
        "200": {description: Ready}
        default: &problem {$ref: "#/components/responses/Problem"}

  /v1/areas:
    get:
      operationId: listAreas
      summary: The areas of a model, with their streams and gateways
      parameters:
        - {name: version, in: query, description: A topology version. Defaults to the newest, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: Ascending by ID
          content:
            application/json:
              schema:
                type: object
                required: [areas]
                properties:
                  areas: {type: array, items: {$ref: "#/components/schemas/Area"}}
        default: *problem

  /v1/snapshots/{snapshot_id}/streams/{stream}:
    post:
      operationId: postFrame
      summary: Send all that one stream has for one snapshot
      security:
        - token: [ingest]
      parameters:
        - {name: snapshot_id, in: path, required: true, schema: &snapshot_id {$ref: "#/components/schemas/SnapshotId"}}
        - {name: stream, in: path, required: true, schema: {type: string}}
        - &model_version {name: model_version, in: query, description: The model whose sensor IDs the frames have (models.md), schema: {type: integer, minimum: 1}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, description: A non-batch power-grid-model update dataset of sensors}
          application/octet-stream: {}
      responses:
        "202":
          description: Received, not saved
          content:
            application/json:
              schema:
                type: object
                properties:
                  snapshot_id: *snapshot_id
                  stream: {type: string}
                  status: {enum: [received, late]}
        default: *problem

  /v1/snapshots/{snapshot_id}/streams:
    post:
      operationId: postFrames
      summary: Send the frames of up to 1,024 streams, each after a line "SIZE STREAM"; "- STREAM" declares a failure
      security:
        - token: [ingest]
      parameters:
        - {name: snapshot_id, in: path, required: true, schema: *snapshot_id}
        - *model_version
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        "202":
          description: Received, not saved
          content:
            application/json:
              schema:
                type: object
                properties:
                  snapshot_id: *snapshot_id
                  statuses: {type: array, items: {enum: [received, late]}}
        default: *problem

  /v1/estimates/{snapshot_id}:
    get:
      operationId: getEstimate
      summary: Bus voltages and zone statuses
      parameters: &estimate_parameters
        - &snapshot {$ref: "#/components/parameters/Snapshot"}
        - &area {$ref: "#/components/parameters/Area"}
        - &feeder {$ref: "#/components/parameters/Feeder"}
        - &zone {$ref: "#/components/parameters/Zone"}
        - &bus {$ref: "#/components/parameters/Bus"}
        - name: allow_absent
          in: query
          description: >-
            A feeder or zone that the topology version lacks selects nothing. So does an area that only the active model has,
            and a bus if that model has every listed one. With `all`, so does any bus
          schema: {type: string, enum: ["false", "true", all], default: "false"}
        - &table {$ref: "#/components/parameters/Table"}
        - &wait {$ref: "#/components/parameters/Wait"}
      responses: &estimate_responses
        "200":
          description: The snapshot's outcome
          content:
            application/json:
              schema: {oneOf: [$ref: "#/components/schemas/Estimate", &skip {$ref: "#/components/schemas/Skip"}]}
            text/csv: {}
            application/vnd.gridse.columns: {}
        default: *problem

  /v1/estimates/{snapshot_id}/zones/{zone_id}:
    get:
      operationId: getZoneEstimate
      summary: What one zone reported, its border buses included
      parameters: [*snapshot, {name: zone_id, in: path, required: true, schema: {type: integer}}, *table, *wait]
      responses: *estimate_responses

  /v1/estimates/{snapshot_id}/flows:
    get:
      operationId: getFlows
      summary: Powers, currents, loading and injections
      parameters: *estimate_parameters
      responses:
        "200":
          description: The snapshot's outcome
          content:
            application/json:
              schema: {oneOf: [$ref: "#/components/schemas/Flows", *skip]}
            text/csv: {}
            application/vnd.gridse.columns: {}
        default: *problem

  /v1/estimates/{snapshot_id}/sensors:
    get:
      operationId: getSensors
      summary: Rejected and unchecked sensors
      parameters: *estimate_parameters
      responses:
        "200":
          description: The snapshot's outcome
          content:
            application/json:
              schema: {oneOf: [$ref: "#/components/schemas/Sensors", *skip]}
            text/csv: {}
            application/vnd.gridse.columns: {}
        default: *problem

  /v1/estimates/{snapshot_id}/states:
    get:
      operationId: getStates
      summary: Rejected tap positions and shunt statuses
      parameters: *estimate_parameters
      responses:
        "200":
          description: The snapshot's outcome
          content:
            application/json:
              schema: {oneOf: [$ref: "#/components/schemas/States", *skip]}
            text/csv: {}
            application/vnd.gridse.columns: {}
        default: *problem

  /v1/estimates/{snapshot_id}/inputs:
    get:
      operationId: getInputs
      summary: The stored per-unit readings
      parameters: *estimate_parameters
      responses:
        "200":
          description: The snapshot's outcome
          content:
            application/json:
              schema: {oneOf: [$ref: "#/components/schemas/Inputs", *skip]}
            text/csv: {}
            application/vnd.gridse.columns: {}
        default: *problem

  /v1/estimates/{snapshot_id}/frozen:
    get:
      operationId: getFrozenSensors
      summary: The sensors whose values had stopped changing and were left out
      parameters: *estimate_parameters
      responses:
        "200":
          description: The snapshot's outcome
          content:
            application/json:
              schema: {oneOf: [$ref: "#/components/schemas/FrozenSensors", *skip]}
            text/csv: {}
            application/vnd.gridse.columns: {}
        default: *problem

  /v1/estimates/{snapshot_id}/audit:
    get:
      operationId: auditEstimate
      summary: Recompute an estimate from its stored inputs and compare the bits
      security: &operator
        - token: [operator]
      parameters: [*snapshot]
      responses:
        "200":
          description: The comparison
          content:
            application/json:
              schema:
                type: object
                properties:
                  snapshot_id: *snapshot_id
                  confirmed: {type: boolean}
                  feeder_count: {type: integer}
                  reading_count: {type: integer}
                  mismatched_feeder_ids: &ids {$ref: "#/components/schemas/Ids"}
        default: *problem

  /v1/estimates/{snapshot_id}/weights:
    get:
      operationId: getWeights
      summary: Recompute an estimate and list the mean and covariance of each of its rows
      security: *operator
      parameters:
        - *snapshot
        - *area
        - *feeder
      responses:
        "200":
          description: Columns of equal length. A null variance is infinite
          content:
            application/json:
              schema:
                type: object
                additionalProperties: {type: array, items: {type: [number, "null"]}}
        default: *problem

  /v1/estimates/{snapshot_id}/studies:
    post:
      operationId: runStudy
      summary: A power flow of a changed network that starts from this estimate. It records nothing
      parameters:
        - *snapshot
        - {name: table, in: query, schema: {enum: [buses, branches, violations, phases, possible_violations]}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                update:
                  description: As in a topology change. Loads and generators may also have p_specified and q_specified
                  type: object
      responses:
        "200":
          description: The members and tables of studies.md
          content:
            application/json: {schema: {type: object}}
            text/csv: {}
            application/vnd.gridse.columns: {}
        default: *problem

  /v1/estimates/{snapshot_id}/network:
    get:
      operationId: getFittedNetwork
      summary: The equipment, with powers and parameters whose power flow reproduces this estimate
      parameters: [*snapshot]
      responses:
        "200":
          description: A power-grid-model input dataset
          content:
            application/json: {schema: {type: object}}
        default: *problem

  /v1/events:
    get:
      operationId: subscribeToEvents
      summary: Every outcome in order
      parameters:
        - {name: after, in: query, description: 0 replays everything. Defaults to the newest outcome, schema: *snapshot_id}
        - {name: Last-Event-ID, in: header, description: Overrides `after`, schema: *snapshot_id}
        - {name: values, in: query, schema: {type: boolean, default: false}}
        - *area
        - *feeder
        - *zone
        - *bus
      responses:
        "200":
          description: Each event's data is a Skip, a Publication, or with `values` an Estimate
          content:
            text/event-stream: {}
        default: *problem

  /v1/buses/{bus_id}/history:
    get:
      operationId: getBusHistory
      summary: One row per decided snapshot in an inclusive time range
      parameters:
        - {name: suspect, in: query, description: Adds that column, schema: {type: boolean}}
        - {name: bus_id, in: path, required: true, schema: {type: integer}}
        - {name: from, in: query, schema: &time {type: integer, format: int64, description: Unix milliseconds}}
        - {name: to, in: query, schema: *time}
        - {name: table, in: query, schema: {enum: [history, phases]}}
        - &newest_ids {name: newest_ids, in: query, description: See models.md, schema: {type: boolean, default: true}}
        - &id_model {name: model_version, in: query, description: The model of the IDs, schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: The history
          content:
            application/json:
              schema:
                type: object
                properties:
                  bus_id: {type: integer}
                  history:
                    $ref: &columns "#/components/schemas/Columns"
                    required: [snapshot_id, topology_version, status, u_pu, u_angle, u_sigma_pu, reason]
                  phases: {$ref: *columns, required: [snapshot_id, phase, status, u_pu, u_angle, u_sigma_pu, u_line_pu]}
            text/csv: {}
            application/vnd.gridse.columns: {}
        default: *problem

  /v1/aggregates:
    get:
      operationId: getAggregates
      summary: The statistics of the complete intervals that start in an inclusive range
      parameters:
        - {name: from, in: query, schema: {type: integer}}
        - {name: to, in: query, schema: {type: integer}}
        - *area
        - *feeder
        - {name: zone, in: query, explode: false, schema: *ids}
        - {name: bus, in: query, explode: false, schema: *ids}
        - {name: branch, in: query, explode: false, schema: *ids}
        - {name: table, in: query, schema: {enum: [aggregates, phases, service_voltages, unbalances, loadings]}}
        - {name: part, in: query, schema: {type: integer}}
        - {name: part_count, in: query, schema: {type: integer}}
        - *newest_ids
        - *id_model
        - {name: replaced, in: query, description: See aggregates.md, schema: {type: boolean}}
      responses:
        "200":
          description: One table of aggregates.md
          content:
            application/json: {schema: {type: object}}
            text/csv: {}
            application/vnd.gridse.columns: {}
        default: *problem

  /v1/topology/changes:
    post:
      operationId: postTopologyChange
      summary: Set statuses and tap positions, or release them. A sensor with status 0 is excluded
      security: *operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [request_id]
              oneOf: [{required: [update]}, {required: [release]}]
              additionalProperties: false
              properties:
                request_id: {type: string, minLength: 1, maxLength: 256}
                model_version: {type: integer, minimum: 1, description: The model whose IDs the request has (models.md)}
                effective_time_ms: *time
                update: {type: object, examples: [{line: [{id: 7, from_status: 1, to_status: 1}]}]}
                release:
                  type: array
                  description: The elements that follow their telemetry again (telemetry-states.md). It takes no effective_time_ms
                  items: {type: integer}
                  minItems: 1
                  maxItems: 1000
      responses:
        "200":
          description: The change is durable
          content:
            application/json:
              schema: &change {$ref: "#/components/schemas/TopologyChange"}
        default: *problem
    get:
      operationId: listTopologyChanges
      summary: Up to 1,000 changes after a version, or about 1 MiB of them
      parameters:
        - {name: after, in: query, schema: {type: integer, default: 1}}
      responses:
        "200":
          description: The changes in order
          content:
            application/json:
              schema:
                type: object
                properties:
                  latest_topology_version: {type: integer}
                  changes: {type: array, items: *change}
        default: *problem

  /v1/topology/{version}:
    get:
      operationId: getTopology
      summary: A version's change, streams, feeders and zones
      parameters: [&version {$ref: "#/components/parameters/Version"}, *area, *feeder, *zone, *bus]
      responses:
        "200":
          description: The version
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Topology"}
        default: *problem

  /v1/topology/{version}/network:
    get:
      operationId: getNetwork
      summary: The network under a version
      parameters: [*version]
      responses:
        "200":
          description: A power-grid-model input dataset
          content:
            application/json:
              schema: {type: object}
        default: *problem

  /v1/topology/{version}/states:
    get:
      operationId: getTopologyStates
      summary: The switch states and taps of a version, without its network
      parameters: [*version]
      responses:
        "200":
          description: Each status that the update does not set is 1
          content:
            application/json:
              schema:
                type: object
                required: [topology_version, model_version, element_ids, update]
                properties:
                  topology_version: {type: integer}
                  model_version: {type: integer}
                  element_ids: {type: array, items: {type: integer}, description: Of all branches and appliances}
                  update: {type: object, description: The elements that have a tap or a status of 0}
        default: *problem

  /v1/models:
    post:
      operationId: activateModel
      summary: Validate a network, compare it with the current one, and activate it
      security: &model_security [token: [admin]]
      parameters:
        - &request_id
          name: request_id
          in: query
          description: Required unless dry_run is true
          schema: {type: string}
          example: gis-export-42
        - &dry_run {name: dry_run, in: query, schema: {type: boolean, default: false}}
        - name: accept_loss
          in: query
          description: If a restore has lost the current states, those of the body apply
          schema: {type: boolean, default: false}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, description: A power-grid-model input dataset}
      responses: &activation_responses
        "200":
          description: The difference and, unless this is a dry run, the members of the durable TopologyChange
          content:
            application/json:
              schema:
                type: object
                description: Both properties are absent only if a restore has lost the previous states
                properties:
                  compared_topology_version: {type: integer}
                  difference: {$ref: "#/components/schemas/ModelDifference"}
        default: *problem
    get:
      operationId: listModels
      summary: The last 100 versions that activated a model, newest first
      responses:
        "200":
          description: The activations
          content:
            application/json:
              schema: {type: object, properties: {models: {type: array, items: *change}}}
        default: *problem

  /v1/models/{version}/network:
    get:
      operationId: getModelNetwork
      summary: The model of a topology version, with the states of its file
      parameters: [*version]
      responses:
        "200":
          description: A power-grid-model input dataset
          content:
            application/json:
              schema: {type: object}
        default: *problem

  /v1/models/{version}/activation:
    post:
      operationId: reactivateModel
      summary: Activate the model of an earlier topology version again
      security: *model_security
      parameters: [{name: version, in: path, required: true, schema: {type: integer}}, *request_id, *dry_run]
      responses: *activation_responses

  /v1/topology/{version}/calibration:
    get:
      operationId: getCalibration
      summary: The calibration under a version
      parameters:
        - *version
        - {name: feeder, in: query, description: Only what this feeder's pass uses, schema: {type: integer}}
      responses:
        "200":
          description: The file format of `gridse calibrate`
          content: {application/json: {schema: {type: object}}}
        default: *problem

  /v1/topology/{version}/findings:
    get:
      operationId: getFindings
      summary: The bad sensors and model errors in a version's calibration, by descending effect
      parameters:
        - *version
        - $ref: "#/components/parameters/Feeder"
        - {name: limit, in: query, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: calibration.md defines the members of a finding
          content:
            application/json:
              schema:
                type: object
                required: [topology_version, finding_count, findings]
                properties:
                  topology_version: {type: integer}
                  finding_count: {type: integer, description: Regardless of `limit`}
                  findings: {type: array, items: {type: object, required: [id, kind, feeder_id, since, effect_pu]}}
            text/csv: {schema: {type: string}}
        default: *problem

  /v1/topology/{version}/corrected-network:
    get:
      operationId: getCorrectedNetwork
      summary: The network under a version, with the corrections of its calibration
      parameters: [*version]
      responses:
        "200":
          description: A power-grid-model input dataset
          content: {application/json: {schema: {type: object}}}
        default: *problem

  /v1/calibration:
    get:
      operationId: getCalibrationStatus
      summary: The state of the calibration under the newest topology version
      responses:
        "200":
          description: The state
          content:
            application/json:
              schema:
                type: object
                required: [topology_version, calibration_version, frozen, round_snapshot_id, finding_count, parts]
                properties:
                  topology_version: {type: integer}
                  calibration_version: {type: [integer, "null"]}
                  frozen: {type: boolean}
                  round_snapshot_id: {type: [integer, "null"], description: The newest sample of the last round}
                  finding_count: {type: integer}
                  parts:
                    type: array
                    description: One per calibrated feeder or group, newest first
                    items:
                      type: object
                      properties:
                        feeder_ids: {type: array, items: {type: integer}}
                        snapshot_id: *snapshot_id
                        finding_count: {type: integer}
        default: *problem

  /v1/calibration/changes:
    get:
      operationId: listCalibrationChanges
      summary: The last 20 versions with a calibration_action, newest first
      responses:
        "200":
          description: The changes
          content:
            application/json:
              schema: {type: object, required: [changes], properties: {changes: {type: array, items: *change}}}
        default: *problem

  /v1/calibration/freeze:
    post:
      operationId: freezeCalibration
      summary: Keep the active calibration
      security: &calibration_security [token: [operator]]
      parameters:
        - &calibration_request_id {name: request_id, in: query, required: true, schema: {type: string}}
      responses: &calibration_responses
        "200": {description: The durable version, content: {application/json: {schema: *change}}}
        default: *problem

  /v1/calibration/resume:
    post:
      operationId: resumeCalibration
      summary: Let the cluster update the calibration again
      security: *calibration_security
      parameters: [*calibration_request_id]
      responses: *calibration_responses

  /v1/calibration/rollback:
    post:
      operationId: rollBackCalibration
      summary: Restore the calibration of a topology version, and freeze it
      security: *calibration_security
      parameters: [*calibration_request_id, {name: to, in: query, required: true, schema: {type: integer}}]
      responses: *calibration_responses

  /v1/telemetry:
    get:
      operationId: getTelemetry
      summary: The state of this gateway's phasor units and brokers
      responses:
        "200":
          description: A source's counters start again with each activation. A cluster without telemetry answers 404
          content:
            application/json:
              schema:
                type: object
                required: [gateway, active, last_error, counters, sources]
                properties:
                  gateway: {type: string}
                  active: {type: boolean}
                  telemetry_version: {type: [integer, "null"], description: Of the files in use; null for the gateway's own}
                  last_error: &last_error {type: [string, "null"]}
                  counters: &counters {type: object, additionalProperties: {type: integer}}
                  sources:
                    type: array
                    items:
                      type: object
                      required: [name, connected, last_error, counters]
                      properties:
                        name: {type: string}
                        connected: {type: boolean}
                        standby: {type: boolean, description: Another gateway has the connection to this outstation}
                        last_error: *last_error
                        counters: *counters
                        missing_point_count: {type: integer}
                        missing_points: {type: array, items: {type: string}, maxItems: 1000}
                        unknown_switches: &switches
                          type: array
                          description: The first 1000, or in the status about 100 (telemetry-states.md)
                          items:
                            type: object
                            required: [id, address, terminals, cause, reported_value]
                            properties:
                              id: {type: integer}
                              address: {type: string}
                              terminals: {type: array, items: {type: integer}, description: "From 1: those whose status it sets. None for a tap"}
                              cause:
                                enum: [overridden, no_report, invalid, expired, element_replaced, log_unreadable,
                                       out_of_range, time_ahead, unordered, not_yet_logged]
                              reported_value: {type: [integer, "null"], description: Only if it contradicts the log}
                        overridden_switches: *switches
        default: *problem
    post:
      operationId: activateTelemetry
      summary: Validate telemetry files against the active model, and activate them without their credentials
      description: The body may have up to 64 MB
      security: [token: [admin]]
      parameters:
        - {name: request_id, in: query, description: Required unless dry_run is true, schema: {type: string}}
        - {name: dry_run, in: query, schema: {type: boolean}}
      requestBody:
        required: true
        content:
          application/json:
            schema: &telemetry_files
              type: object
              required: [config, points]
              properties:
                config: {type: string, description: The text of telemetry.toml}
                points: {type: string, description: The text of the point map}
                telemetry_version: {type: integer, readOnly: true}
      responses:
        "200":
          description: Unless it is a dry run, it also has the members of the durable version
          content:
            application/json:
              schema:
                type: object
                required: [source_count, point_count, warnings]
                properties:
                  source_count: {type: integer}
                  point_count: {type: integer}
                  warnings: {type: array, items: {type: string}}
        default: *problem

  /v1/topology/{version}/telemetry:
    get:
      operationId: getTelemetryFiles
      summary: The telemetry files that were activated last, up to this version
      security: [token: [admin]]
      parameters: [*version]
      responses:
        "200": {description: The files, content: {application/json: {schema: *telemetry_files}}}
        default: *problem

  /v1/load-profiles:
    get:
      operationId: getLoadProfiles
      summary: The time zone and the size of the load profiles (load-profiles.md)
      responses:
        "200":
          description: Without profiles, they are null and 0
          content:
            application/json:
              schema: &load_profiles
                type: object
                required: [time_zone, load_count]
                properties:
                  time_zone: {type: [string, "null"]}
                  load_count: {type: integer}
                  row_count: {type: integer, description: Only of an upload}
                  ignored_columns: {type: array, items: {type: string}, description: Only of an upload}
        default: *problem
    post:
      operationId: uploadMeterFile
      summary: Merge interval energy into the load profiles, and activate them
      security: [token: [admin]]
      parameters:
        - {name: request_id, in: query, description: Required unless dry_run is true, schema: {type: string}}
        - {name: dry_run, in: query, schema: {type: boolean}}
        - {name: time_zone, in: query, description: Required in the first upload, schema: {type: string}}
        - {name: interval_minutes, in: query, schema: {type: integer, minimum: 1, maximum: 60}}
      requestBody: {required: true, content: {text/csv: {schema: {type: string}}}}
      responses:
        "200":
          description: Unless it is a dry run, it also has the members of the durable version
          content: {application/json: {schema: *load_profiles}}
        default: *problem
    delete:
      operationId: removeLoadProfiles
      summary: Return every load to its specified power
      security: [token: [admin]]
      parameters: [{name: request_id, in: query, required: true, schema: {type: string}}]
      responses:
        "200": {description: The durable version, content: {application/json: {schema: {type: object}}}}
        default: *problem

  /v1/snapshots:
    get:
      operationId: getSnapshotRange
      summary: The snapshots that have an outcome
      parameters:
        - {name: after, in: query, description: Wait for an outcome after this ID, schema: *time}
        - *wait
      responses:
        "200":
          description: The inclusive range
          content:
            application/json:
              schema:
                type: object
                required: [first_snapshot_id, first_retained_snapshot_id, last_snapshot_id, period_ms]
                properties:
                  first_snapshot_id: *snapshot_id
                  first_retained_snapshot_id: *snapshot_id
                  last_snapshot_id: *snapshot_id
                  period_ms: {type: integer}
        default: *problem

  /v1/session:
    get:
      operationId: getSession
      summary: The token's role, the cluster's time, and the gateways for failover
      responses:
        "200":
          description: What a display needs in order to judge a snapshot's age
          content:
            application/json:
              schema:
                type: object
                required: [name, role, time_ms, period_ms, max_age_ms, gateways]
                properties:
                  name: {type: string, description: Of the token}
                  role: {enum: [viewer, operator, admin]}
                  time_ms: *time
                  period_ms: {type: integer}
                  max_age_ms: {type: integer, description: The age at which a snapshot's successor is overdue}
                  gateways: {type: array, items: {type: string}, description: This gateway and up to two others}
        default: *problem

  /v1/alarms:
    get:
      operationId: listAlarms
      summary: The active and the recently cleared alarms
      responses:
        "200":
          description: Newest first
          content:
            application/json:
              schema:
                type: object
                required: [evaluated_snapshot_id, complete_snapshot_id, untracked_element_count, alarms]
                properties:
                  evaluated_snapshot_id: {type: [integer, "null"], description: The last snapshot that any alarm reflects}
                  complete_snapshot_id: {type: [integer, "null"], description: The last snapshot that is evaluated in every area that it had}
                  untracked_element_count: {type: integer}
                  dropped_alarm_count: {type: integer, description: Cleared alarms that were evicted without an acknowledgement}
                  unevaluated_snapshots:
                    type: [object, "null"]
                    description: The newest range of snapshots that the evaluation omitted
                    properties: {first_snapshot_id: {type: integer}, last_snapshot_id: {type: integer}}
                  alarms: {type: array, items: &alarm {$ref: "#/components/schemas/Alarm"}}
        default: *problem

  /v1/alarms/log:
    get:
      operationId: getAlarmLog
      summary: Every alarm that was active at some time of an inclusive range
      parameters:
        - {name: from, in: query, schema: {type: integer}}
        - {name: to, in: query, schema: {type: integer}}
        - {name: before, in: query, description: Only those raised before this time, schema: {type: integer}}
        - *feeder
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 20000, default: 1000}}
      responses:
        "200":
          description: Newest first. Only the alarms that were raised together with the last one exceed the limit
          content:
            application/json:
              schema:
                type: object
                required: [next_before_ms, alarms]
                properties:
                  next_before_ms: {type: [integer, "null"], description: "The `before` of the next page, if there is one"}
                  alarms: {type: array, items: *alarm}
        default: *problem

  /v1/alarms/{alarm_id}/acknowledgement:
    post:
      operationId: acknowledgeAlarm
      summary: Acknowledge an alarm
      security: *operator
      parameters:
        - {name: alarm_id, in: path, required: true, schema: {type: integer}}
      responses:
        "200":
          description: The acknowledgement is durable
          content:
            application/json:
              schema: *alarm
        default: *problem

  /v1/alarms/settings:
    get:
      operationId: getAlarmSettings
      summary: Limits, deadbands and delay
      responses: &settings_responses
        "200":
          description: The complete settings
          content:
            application/json:
              schema: &alarm_settings {$ref: "#/components/schemas/AlarmSettings"}
        default: *problem
    put:
      operationId: putAlarmSettings
      summary: Replace the settings; an omitted member takes its default
      description: The body may have up to 16 KiB. An outdated `version` gives 409
      security: *operator
      requestBody:
        required: true
        content:
          application/json:
            schema: *alarm_settings
      responses: *settings_responses

  /v1/backup/checkpoint:
    get:
      operationId: getCheckpoint
      summary: The logs at one revision, as a Protobuf Checkpoint
      security: [token: [admin]]
      parameters:
        - {name: base_snapshot_id, in: query, description: A commit record that the log must contain, schema: *snapshot_id}
        - {name: base_digest, in: query, description: Its SHA-256 digest in hexadecimal, schema: {type: string}}
      responses: &protobuf_responses
        "200":
          description: The message
          content: {application/octet-stream: {}}
        default: *problem

  /v1/backup/blobs:
    post:
      operationId: readBlobs
      summary: Answers a Protobuf GetRequest of up to 64 KiB with a GetReply
      security: [token: [admin]]
      requestBody: &protobuf_body {required: true, content: {application/octet-stream: {}}}
      responses: *protobuf_responses

  /v1/restore/blobs:
    post:
      operationId: restoreBlobs
      summary: Store the blobs of a Protobuf PutRequest of up to 1 GiB in a cluster without a log
      security: [token: [admin]]
      parameters:
        - name: checkpoint_digest
          in: query
          description: The hexadecimal SHA-256 digest of the Checkpoint. A cluster that was restored from it accepts blobs too
          schema: {type: string}
      requestBody: *protobuf_body
      responses: &restore_responses
        "200":
          description: The data is durable
          content: {application/json: {schema: {type: object}}}
        default: *problem

  /v1/restore/checkpoint:
    post:
      operationId: restoreCheckpoint
      summary: Install a Protobuf Checkpoint of up to 1 GiB, whose blobs are stored, in a cluster without a log
      security: [token: [admin]]
      requestBody: *protobuf_body
      responses: *restore_responses

  /v1/status:
    get:
      operationId: getStatus
      summary: Nodes, placement and redundancy
      responses:
        "200":
          description: The cluster as this gateway sees it
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: *problem

  /v1/status/accepted-losses:
    post:
      operationId: acceptLoss
      summary: Report the unreadable estimates and aggregates of a range as a warning instead of a problem
      security: *model_security
      parameters:
        - {name: from, in: query, required: true, schema: {type: integer, format: int64}}
        - {name: to, in: query, required: true, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: The range
          content:
            application/json:
              schema: {type: object, required: [first_snapshot_id, last_snapshot_id]}
        default: *problem

  /v1/nodes:
    get:
      operationId: listNodes
      summary: Every node that the cluster has or had
      security: *model_security
      responses:
        "200":
          description: Only an added node has a role, a machine, a host and a port here
          content:
            application/json:
              schema:
                type: object
                required: [nodes]
                properties:
                  nodes:
                    type: array
                    items:
                      type: object
                      required: [name, state]
                      properties:
                        name: {type: string}
                        state: &node_state
                          enum: [joining, active, draining, removed]
                          description: A worker is joining until it is in the placement, and a store until it has answered a coordinator
                        role: {enum: [worker, store]}
                        site: {type: string}
                        machine: {type: string}
                        host: {type: string}
                        port: {type: integer}
        default: *problem

  /v1/nodes/{name}:
    put:
      operationId: addNode
      summary: Add a worker or a store; see placement.md
      description: A name is never used twice
      security: *model_security
      parameters: &node_parameters [&node_name {name: name, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [role, machine, host, port]
              properties:
                role: {enum: [worker, store]}
                machine: {type: string}
                site: {type: string, description: Required if the cluster has sites}
                host: {type: string}
                port: {type: integer, minimum: 1, maximum: 65535}
      responses: &node_responses
        "200":
          description: The node's current state. Repeating the request changes nothing
          content:
            application/json:
              schema:
                type: object
                required: [name, state]
                properties:
                  name: {type: string}
                  state: *node_state
        default: *problem
    delete:
      operationId: removeNode
      summary: Remove a worker or a store that is lost for good, without waiting for its copies
      security: *model_security
      parameters: *node_parameters
      responses: *node_responses

  /v1/nodes/{name}/drain:
    post:
      operationId: drainNode
      summary: Move all work and data off a worker or a store, and then remove it
      security: *model_security
      parameters:
        - *node_name
        - name: with
          in: query
          description: Further nodes to drain. If any is refused, none is drained
          explode: false
          schema: {type: array, items: {type: string}}
      responses: *node_responses

  /v1/timings:
    get:
      operationId: getTimings
      summary: The wait of the last 1,024 published snapshots at this gateway, by stage
      responses:
        "200":
          description: Ascending by snapshot ID; see monitoring.md
          content:
            application/json:
              schema:
                type: object
                required: [timings]
                properties:
                  timings:
                    type: array
                    items:
                      type: object
                      required: [snapshot_id, wait_ms, stages_ms]
                      properties:
                        snapshot_id: *snapshot_id
                        wait_ms: {type: integer}
                        stages_ms: {type: object, additionalProperties: {type: integer}}
        default: *problem
  /metrics:
    get:
      operationId: getMetrics
      summary: Metrics for Prometheus
      responses:
        "200":
          description: The metrics of monitoring.md
          content:
            text/plain:
              schema: {type: string}
        default: *problem

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    Snapshot: {name: snapshot_id, in: path, required: true, schema: {oneOf: [*snapshot_id, const: latest]}}
    Version: {name: version, in: path, required: true, schema: {oneOf: [type: integer, const: latest]}}
    Area: {name: area, in: query, explode: false, schema: *ids}
    Feeder: {name: feeder, in: query, explode: false, schema: *ids}
    Zone: {name: zone, in: query, explode: false, schema: *ids}
    Bus: {name: bus, in: query, explode: false, schema: *ids}
    Table: {name: table, in: query, description: The only table to return, schema: {type: string}}
    Wait:
      name: wait_ms
      in: query
      description: How long to wait for an undecided snapshot
      schema: {type: integer, minimum: 0, maximum: 60000, default: 0}

  responses:
    Problem:
      description: An error
      content:
        application/problem+json:
          schema:
            type: object
            required: [title, status, detail]
            properties:
              title: {type: string}
              status: {type: integer}
              detail: {type: string}

  schemas:
    SnapshotId: {type: integer, format: int64, description: "Unix milliseconds, a multiple of the period"}
    Ids: {type: array, items: {type: integer, format: int32}}
    Strings: {type: array, items: {type: string}}
    Numbers: {type: array, items: &number {type: [number, "null"]}}
    Columns: {type: object, description: A table as arrays of equal length, additionalProperties: {type: array}}

    Area:
      type: object
      required: [id, bus_count, substation_ids, gateways, streams]
      properties:
        id: {type: integer}
        bus_count: {type: integer, description: With the states of the network file}
        substation_ids: *ids
        gateways: {$ref: "#/components/schemas/Strings"}
        streams: {$ref: "#/components/schemas/Strings"}

    Skip:
      type: object
      required: [snapshot_id, status, reason]
      properties:
        snapshot_id: *snapshot_id
        status: {const: skipped}
        reason: {type: string}
        too_late_for: &too_late_for
          type: object
          description: The earlier snapshots that lack a change which was reported late. Of snapshots that are skipped together, the last has it
          properties: {first_snapshot_id: *snapshot_id, last_snapshot_id: *snapshot_id}

    Publication:
      type: object
      required: [snapshot_id, topology_version, status]
      properties:
        snapshot_id: *snapshot_id
        topology_version: {type: integer}
        status: {enum: [published, expired, superseded], description: Only an event can be `expired` or `superseded`}
        missing_streams: &strings {$ref: "#/components/schemas/Strings"}
        conflicting_streams: *strings
        too_late_for: *too_late_for

    Zone:
      type: object
      required: [id, feeder_id, status, suspect]
      properties:
        id: {type: integer}
        feeder_id: {type: integer}
        status: {enum: [fresh, stale, unobservable, deenergized]}
        suspect: {type: boolean}
        suspect_reason:
          enum: [residuals, border_disagreement, linearization, switch_state, tap_position, unbalance, null]
          description: Only estimates of release 0.1.0 have `tap_position`
        suspect_element_id: {type: [integer, "null"]}
        border_disagreement_sigma:
          type: [number, "null"]
          description: How far the zone and the rest of the network disagreed on its border before reconciliation, in standard deviations
        cost: {type: [number, "null"], description: The weighted sum of squared residuals}
        degrees_of_freedom: {type: [number, "null"], description: The expected value of `cost`}
        held_share: {type: [number, "null"], description: "From 0 to 1: how much the zone rests on held values (telemetry-states.md)"}
        pseudo_share: {type: [number, "null"], description: The same for pseudo-measurements}
        last_fresh_snapshot_id:
          type: [integer, "null"]
          format: int64
          description: Of a stale zone; null if it has not been fresh since it was created

    Estimate:
      $ref: &publication "#/components/schemas/Publication"
      properties:
        zones: &zones {type: array, items: {$ref: "#/components/schemas/Zone"}}
        buses:
          $ref: *columns
          required: [id, status, u_pu, u_angle, u_sigma_pu, reason]
          properties:
            id: *ids
            status: {items: {enum: [estimated, magnitude_only, inferred, stale, unobservable, deenergized]}}
            u_pu: &numbers {$ref: "#/components/schemas/Numbers"}
            u_angle: *numbers
            u_sigma_pu: *numbers
            reason:
              items:
                enum: [no_readings, no_voltage_reading, underdetermined, sigma_above_limit, no_angle_reference,
                       diverged, null]
            zone_id: *ids
            owned: &zone_flags {description: Only in the estimate of one zone, items: {type: boolean}}
            border: *zone_flags
            u_min_pu: &extremes {description: Only per phase, items: *number}
            min_phase: *extremes
            u_max_pu: *extremes
            max_phase: *extremes
            ungrounded: {description: Only per phase, items: {type: boolean}}
        phases: {$ref: *columns, required: [bus_id, phase, status, u_pu, u_angle, u_sigma_pu, reason, u_line_pu]}

    Flows:
      $ref: *publication
      properties:
        branches:
          $ref: *columns
          required: [id, kind, energized, loading, p_from, q_from, i_from, s_from, p_to, q_to, i_to, s_to]
        three_winding_transformers:
          $ref: *columns
          required: [id, energized, loading, loading_1, p_1, q_1, i_1, s_1, loading_2, p_2, q_2, i_2, s_2,
                     loading_3, p_3, q_3, i_3, s_3]
        injections: {$ref: *columns, required: [id, p, q]}
        appliances: {$ref: *columns, required: [id, kind, energized, p, q, i, s]}
        phases: {$ref: *columns, required: [id, terminal, phase, p, q, i, s]}

    Sensors:
      $ref: *publication
      properties:
        zones: *zones
        unchecked: {$ref: *columns, required: [id, zone_id]}
        rejected:
          type: array
          items:
            type: object
            properties:
              id: {type: integer}
              zone_id: {type: integer}
              phase: {type: integer, description: Only per phase; 0 for a whole sensor.}
              quantity:
                enum: [u, u_angle, p, q, i_real, i_imag]
                description: For a current without an angle, i_real is its magnitude.
              measured: {type: number}
              expected: *number
              normalized_residual: *number

    States:
      $ref: *publication
      properties:
        zones: *zones
        rejected_states:
          type: array
          items:
            type: object
            properties:
              id: {type: integer, description: 'The transformer, shunt or line.'}
              zone_id: {type: integer}
              attribute: {enum: [tap_pos, status, r1]}
              estimated_offset: {type: number, description: The estimated value minus the reported one.}
              normalized_residual: {type: number}

    Inputs:
      $ref: *publication
      properties:
        zones: *zones
        readings:
          $ref: *columns
          description: Per unit on 1 MVA. The `origin` is `measured`, `held` or `pseudo`
          required: [id, zone_id, quantity, value, variance, origin]
        steps:
          $ref: *columns
          description: Only if there are any (readings.md). The `size` is the earlier value minus the later one
          required: [id, zone_id, size]

    FrozenSensors:
      $ref: *publication
      properties:
        zones: *zones
        frozen: {$ref: *columns, required: [id, zone_id]}

    Alarm:
      type: object
      description: One feeder's violation of one kind of limit; see alarms.md
      properties:
        id: {type: integer, description: "Never reused. Those of area N count up from N × 10¹⁰ + 1"}
        kind: {enum: [undervoltage, overvoltage, overload, unreported_opening, unbalance]}
        phase: {type: [integer, "null"], minimum: 1, maximum: 3, description: "Only of a voltage alarm in a per-phase network"}
        feeder_id: {type: integer, description: "The feeder in which it began"}
        state: {enum: [active, cleared]}
        raised_snapshot_id: *snapshot_id
        cleared_snapshot_id: {type: [integer, "null"], description: "Null while it is active"}
        observed_snapshot_id: {type: integer, description: The newest snapshot with a value for one of its elements}
        element_id: {type: integer, description: "The bus or branch with the largest violation in observed_snapshot_id, after subtracting significance_sigmas times its sigma. value, limit, sigma and suspect are its own"}
        value: {type: number}
        limit: {type: number}
        sigma: {type: number}
        peak_value: {type: number, description: "The most extreme value so far"}
        element_count: {type: integer, description: "The elements that are in the alarm"}
        data_missing: {type: boolean, description: "The last snapshot lacked a value for one of them, or most of its readings"}
        suspect: {type: boolean, description: "Whether the element's zone was suspect"}
        unconfirmed: {type: boolean}
        probable_cause:
          type: [object, "null"]
          description: What else can explain an unconfirmed alarm
          properties: {kind: {enum: [sensor_fault]}, element_id: {type: integer}}
        uncertain_recovery: {type: boolean, description: "A bus has left without its margin"}
        acknowledged: {type: boolean}
        acknowledged_by: {type: [string, "null"], description: "The token's name"}
        acknowledged_time_ms: {type: [integer, "null"], description: "The gateway's time"}

    AlarmSettings:
      type: object
      additionalProperties: false
      properties:
        voltage_levels:
          type: array
          items:
            type: object
            required: [low_pu, high_pu]
            properties: {min_u_rated: {type: number, default: 0}, low_pu: {type: number}, high_pu: {type: number}}
        voltage_deadband_pu: {type: number, default: 0.005}
        loading_limit: {type: number, default: 1}
        loading_deadband: {type: number, default: 0.05}
        unbalance_limit: {type: number, minimum: 0, maximum: 1, default: 0.02}
        unbalance_deadband: {type: number, default: 0.002}
        significance_sigmas: {type: number, minimum: 0, maximum: 10, default: 4}
        delay_ms: {type: integer, default: 10000, minimum: 0, maximum: 86400000}
        version: {type: integer, description: "In a request, the version to be replaced"}

    TopologyChange:
      type: object
      required: [topology_version, effective_snapshot_id]
      properties:
        topology_version: {type: integer}
        effective_snapshot_id: *snapshot_id
        model_version: {type: integer, description: The topology version that activated the model}
        model_sha256: {type: string, description: "Of the network file; only in that version, whose update is empty"}
        request_id: {type: string}
        effective_time_ms: *time
        recorded_time_ms: *time
        author: {type: string, description: "The name of the request's token or the report's source, or gridse for the cluster's own version"}
        update: {type: object}
        release: {type: array, items: {type: integer}}
        report:
          type: object
          description: Only if a source has reported the update. Releases up to 0.3.0 did not record it
          properties: {device_time_ms: {type: [integer, "null"]}, arrival_time_ms: {type: integer}, retained: {type: boolean}}
        tolerances:
          type: object
          description: By name (tolerances.md). In a list of versions, only in those that set them
          additionalProperties: {type: number}
        calibration_version: {type: integer, description: The newest version up to this one with a calibration_action}
        telemetry_version: {type: integer, description: The newest version up to this one that activated telemetry files}
        calibration_action: {enum: [update, freeze, resume, rollback]}
        has_load_profiles: {const: true, description: Its calibration has the priors of one hour (load-profiles.md)}
        has_kept_causes: {const: true, description: Its calibration has causes (alarms.md)}
        restored_topology_version: {type: integer, description: Only in a rollback}
        too_late_for: *too_late_for

    ModelDifference:
      type: object
      required: [counts, elements, streams, settings, retained_states]
      properties:
        counts: {type: object, description: By component, examples: [{line: {added: 1, removed: 0, changed: 2}}]}
        elements:
          type: array
          description: With the attributes that differ, `id`, `name`, `external_id` and `stream` included. Measured values are not compared
          maxItems: 10000
          items:
            type: object
            required: [component, id, change, old, new]
            properties: {change: {enum: [added, removed, changed]}, old: {type: object}, new: {type: object}}
        renumbered_count: {type: integer, description: The elements of both models whose ID has changed}
        unidentified_count: {type: integer, description: The elements that count as removed only because their match is ambiguous}
        changes_ids: {type: boolean, description: Whether an ID or the order of an element's sides changes its meaning}
        streams: {type: object, required: [added, removed, changed], description: A changed stream has other sensors or sensor IDs or another order}
        settings: {type: array, description: Those that differ, items: {enum: [frequency_hz, coordinates, zones, feeders, normal_states, tolerances]}}
        retained_states: {type: object, description: The current states that override those of the file}

    Topology:
      $ref: "#/components/schemas/TopologyChange"
      required: [period_ms, streams, feeders, zones]
      properties:
        period_ms: {type: integer}
        streams: *strings
        feeders:
          type: array
          items: {type: object, properties: {id: {type: integer}, zone_ids: *ids, streams: *strings}}
        zones:
          type: array
          items:
            type: object
            description: A zone owns its `bus_ids`, and shares its `border_bus_ids`
            properties: {id: {type: integer}, feeder_id: {type: integer}, bus_ids: *ids, border_bus_ids: *ids}

    Status:
      type: object
      required: [healthy, problems, period_ms, redundancy, nodes]
      properties:
        healthy:
          type: boolean
          description: >-
            There is no problem, so any one machine may stop. Every node answers and has loaded its model or plans, every etcd member
            votes and has an equal database, every feeder has its workers, no replicas share a machine, and the stores are
            synchronized, checked, and write in less than half of the commit cutoff
        nodes_healthy:
          type: boolean
          description: >-
            There is no problem other than lost telemetry, unreadable estimates or aggregates, a failing aggregation,
            or an estimate of the last 15 s in which over half of the energized buses have no voltage. `gridse status --ignore-telemetry` exits by this
        retention:
          type: object
          description: The value that applies, and that of each coordinator (storage.md). Absent without etcd
          required: [effective, confirmation, coordinators]
          properties:
            effective: {type: string, description: As in cluster.toml}
            confirmation: {type: string, description: The retention_confirmation that permits a shorter value}
            coordinators: {type: object, additionalProperties: {type: string}}
        streams:
          type: object
          description: >-
            A stream is missing without a frame for the last two decided snapshots, and late if its newest frame took over half
            of `input_cutoff_ms`. Each list has up to 100 entries
          required: [count, input_cutoff_ms, missing_count, missing, late_count, late]
          properties:
            count: {type: integer}
            input_cutoff_ms: {type: integer}
            missing_count: {type: integer}
            late_count: {type: integer}
            missing: &stream_arrivals
              type: array
              items:
                type: object
                required: [name]
                properties: {name: {type: string}, last_snapshot_id: {type: integer}, delay_ms: {type: integer}}
            late: *stream_arrivals
        warnings: {type: array, items: {type: string}}
        telemetry:
          type: array
          items:
            type: object
            required: [name, state, connected_gateways, point_count, missing_point_count, unknown_switch_count]
            properties:
              name: {type: string}
              state: {enum: [receiving, silent, disconnected]}
              connected_gateways: *strings
              point_count: {type: integer}
              missing_point_count: {type: integer}
              unknown_switch_count: {type: integer}
              unknown_switches: *switches
              overridden_switch_count: {type: integer}
              overridden_switches: *switches
              missing_points: *strings
              message_age_s: {type: integer}
              last_error: {type: string}
        problems:
          type: array
          items: {type: string}
          description: >-
            They include a node whose reports have not reached a coordinator for about 4 s. After 10 s without an estimate, they
            include any compute task that is older than 10 s, which is otherwise a warning, and the last skip of a snapshot that had
            frames. That one ends once further frames are 10 s overdue, judging by the longest interval between such skips in the
            last 256 snapshots
        period_ms: {type: integer}
        topology_version: {type: integer}
        decided_snapshot_id: *snapshot_id
        published_snapshot_id: *snapshot_id
        unreadable_estimates: &unreadable_ranges
          type: array
          items:
            type: object
            required: [first_snapshot_id, last_snapshot_id, accepted]
            properties: {first_snapshot_id: *snapshot_id, last_snapshot_id: *snapshot_id, accepted: {type: boolean}}
        unreadable_aggregates: *unreadable_ranges
        aggregates:
          type: object
          description: The recorded settings, as in cluster.toml (aggregates.md). Absent without etcd
          required: [interval, retention, confirmation]
          properties:
            interval: {type: string}
            retention: {type: string}
            confirmation: {type: string, description: The aggregate_confirmation that permits values that keep less}
        redundancy:
          type: object
          properties:
            summary: *strings
            tolerated_failures: {type: integer}
            copy_count: {type: integer}
            new_copy_count: {type: integer, description: "The copies that a new estimate gets, of `copy_count`"}
            risks:
              type: array
              description: >-
                Each machine or site whose loss would now cost something. With `stops_publication`, too few nodes of a role would
                remain. With `loses_data`, it may hold the only copies of an estimate. With `needs_operator`, no majority of the
                consensus nodes would remain. Empty in a healthy cluster that has spare nodes of every role
              items:
                type: object
                required: [stops_publication, loses_data, needs_operator]
                properties: {machine: {type: string}, site: {type: string}}
                additionalProperties: {type: boolean}
            etcd_quorum: {type: boolean, description: A write through etcd's log succeeded}
            synchronized_store_count:
              type: integer
              description: The stores that have checked their copies, and lack none that a reachable store has
            workers_per_feeder: {type: integer, description: The fewest reachable workers on different machines of any feeder}
        nodes:
          type: array
          items:
            type: object
            required: [name, role, machine, reachable]
            properties:
              name: {type: string}
              role: {enum: [gateway, worker, coordinator, area, store, consensus]}
              machine: {type: string}
              site: {type: string}
              state: *node_state
              reachable: {type: boolean}
              release: {type: string}
              tls:
                type: object
                description: The TLS files in use, according to the node's last report
                properties:
                  authority_sha256: {type: string}
                  certificate_sha256: {type: string}
                  expiry_time_s: {type: integer, format: int64}
              token_fingerprints:
                type: object
                description: Keyed digests of a gateway's tokens; the newest secret of each name is current
                properties:
                  current: {type: array, items: {type: string}}
                  previous: {type: array, items: {type: string}}
                  revocation_count: {type: integer, description: That of its cluster.toml}
              disks_never_restored: {type: boolean, description: Of a consensus node's cluster.toml}
              telemetry_version: {type: integer, description: Of a gateway's telemetry files; 0 for its own}
              telemetry_sha256: {type: string, description: Of a gateway's own telemetry files while it uses them}
              feeder_ids: {type: array, items: {type: integer}, description: "Of a worker, one per group"}
              store:
                type: object
                description: >-
                  `repaired_blob_count`, `corrupt_blob_count`, `lost_file_count` and `completed_scrub_count` count since the store started
                properties:
                  unsynchronized_stores:
                    type: array
                    items: {type: string}
                    description: Those that are unreachable, or have blobs that this one may lack. If it is empty on every store, all copies exist
                  unchecked_segment_count: {type: integer}
                  missing_blob_count:
                    type: integer
                    description: Corrupt blobs, and one of each lost segment, that it has not replaced; at most 1,024
                  available_bytes: {type: integer, format: int64, description: Free space above the reserve}
                  capacity_bytes: {type: integer, format: int64, description: The size of the file system}
                  seconds_until_full: {type: number, description: Absent without a forecast}
                  space_warning: {type: string}
                additionalProperties: {type: integer, format: int64}
