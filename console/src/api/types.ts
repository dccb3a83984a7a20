// The parts of the API's documents (docs/openapi.yaml) that the console reads.

export type BusStatus = "estimated" | "inferred" | "magnitude_only" | "unobservable" | "stale" | "deenergized";

/** Ascending by ID. */
export interface BusTable {
  id: Int32Array;
  status: BusStatus[];
  u_pu: Float64Array;
  u_angle: Float64Array;
  u_sigma_pu: Float64Array;
  reason: string[];
}

/** Ascending by bus ID and phase. */
export interface PhaseTable extends Omit<BusTable, "id"> {
  bus_id: Int32Array;
  phase: Int32Array;
  /** Between this phase and the next. */
  u_line_pu: Float64Array;
}

export interface ZoneTable {
  id: Int32Array;
  feeder_id: Int32Array;
  status: ("fresh" | "stale" | "unobservable" | "deenergized")[];
  last_fresh_snapshot_id: Float64Array;
  suspect: Uint8Array;
  suspect_reason: string[];
  suspect_element_id: Float64Array;
  border_disagreement_sigma: Float64Array;
  held_share: Float64Array;
  pseudo_share: Float64Array;
}

export interface Estimate {
  status: "published";
  snapshot_id: number;
  topology_version: number;
  missing_streams: string[];
  buses: BusTable & { zone_id: Int32Array; ungrounded?: Uint8Array; u_min_pu?: Float64Array };
  phases?: PhaseTable;
  zones: ZoneTable;
}

export interface Skip {
  status: "skipped";
  snapshot_id: number;
  reason: string;
}

export interface ZoneReport {
  buses: BusTable & { owned: Uint8Array; border: Uint8Array };
  phases?: PhaseTable;
}

export interface RejectedReading {
  id: number;
  zone_id: number;
  phase?: number;
  quantity: string;
  measured: number;
  expected: number | null;
  normalized_residual: number | null;
}

export interface RejectedState {
  id: number;
  attribute: "tap_pos" | "status" | "r1";
  estimated_offset: number;
  normalized_residual: number;
}

export interface BusHistory {
  history: {
    snapshot_id: Float64Array;
    suspect: Uint8Array;
    status: string[];
    u_pu: Float64Array;
    u_sigma_pu: Float64Array;
  };
  phases?: Omit<PhaseTable, "bus_id"> & { snapshot_id: Float64Array };
}

/** The aggregates' table `phases` or `service_voltages`. */
export type AggregateRows = Record<"start_time_ms" | "u_mean_pu" | "u_min_pu" | "u_max_pu", Float64Array> &
  Record<"phase" | "suspect_count" | "duration_ms", Int32Array> & { is_line_voltage?: Uint8Array };

/** A power-grid-model element in object form, or an update of one. */
export type Attributes = Record<string, number>;

/** Element updates by component name. */
export type Update = Record<string, Attributes[]>;

export interface TopologyChange {
  topology_version: number;
  model_version: number;
  effective_snapshot_id: number;
  update: Update;
  /** The elements whose overrides it has ended. */
  release?: number[];
  /** Only if a telemetry source has reported the update. */
  report?: object;
  request_id?: string;
  author?: string;
  calibration_version?: number;
}

/** A change as the log has it. Release 0.2.0 logged each update as it was sent. */
export interface LoggedChange extends Omit<TopologyChange, "update"> {
  update: Record<string, Record<string, number | boolean | null>[] | null>;
}

export interface LoadTotal {
  p: number;
  load_count: number;
  bus_count: number;
}

export interface Study {
  snapshot_id: number;
  topology_version: number;
  lost_load: LoadTotal;
  restored_load: LoadTotal;
  assumptions: string[];
  unknown_bus_count: number;
  /** The worst of each kind is first. */
  violations: {
    kind: Alarm["kind"];
    element_id: number;
    phase: number | null;
    value: number;
    base_value: number | null;
    limit: number;
  }[];
  possible_violation_count: number;
}

export interface Finding {
  id: number;
  feeder_id: number;
  kind: string;
  since: number;
  reported: number | null;
  estimated: number | null;
  normalized_residual: number | null;
  effect_pu: number;
  phase?: number | null;
}

/** A power-grid-model input dataset in compact form. */
export interface NetworkDataset {
  attributes: Record<string, string[]>;
  data: Record<string, number[][]>;
  gridse: {
    names?: Record<number, string>;
    external_ids?: Record<number, string>;
    coordinates?: Record<number, [number, number]>;
    excluded_sensors?: number[];
  };
}

export interface NodeStatus {
  name: string;
  role: string;
  machine: string;
  site?: string;
  reachable: boolean;
  feeder_ids?: number[];
  store?: { available_bytes: number };
}

export interface SessionDescription {
  name: string;
  role: "viewer" | "operator" | "admin";
  time_ms: number;
  period_ms: number;
  max_age_ms: number;
  gateways: string[];
}

export interface SwitchDoubt {
  id: number;
  address: string;
  /** Those whose status the point sets, from 1. A tap has none. */
  terminals: number[];
  cause: string;
  reported_value: number | null;
}

export interface TelemetrySource {
  name: string;
  state: "receiving" | "silent" | "disconnected";
  point_count: number;
  missing_point_count: number;
  unknown_switch_count: number;
  // A gateway of an earlier release omits both.
  unknown_switches?: SwitchDoubt[];
  overridden_switches?: SwitchDoubt[];
}

export interface ClusterStatus {
  healthy: boolean;
  problems: string[];
  warnings: string[];
  telemetry?: TelemetrySource[];
  redundancy: {
    summary: string[];
    risks: unknown[];
    etcd_quorum: boolean;
    workers_per_feeder?: number;
    synchronized_store_count: number;
  };
  nodes: NodeStatus[];
}

export interface Alarm {
  id: number;
  kind: "undervoltage" | "overvoltage" | "overload" | "unreported_opening" | "unbalance";
  phase: 1 | 2 | 3 | null;
  state: "active" | "cleared";
  feeder_id: number;
  raised_snapshot_id: number;
  cleared_snapshot_id: number | null;
  element_id: number;
  element_count: number;
  observed_snapshot_id: number;
  value: number;
  peak_value: number;
  limit: number;
  data_missing: boolean;
  suspect: boolean;
  unconfirmed: boolean;
  probable_cause: { kind: "sensor_fault"; element_id: number } | null;
  acknowledged: boolean;
  acknowledged_by: string | null;
}

export interface AlarmList {
  complete_snapshot_id: number | null;
  untracked_element_count: number;
  unevaluated_snapshots: { first_snapshot_id: number; last_snapshot_id: number } | null;
  dropped_alarm_count: number;
  alarms: Alarm[];
}
