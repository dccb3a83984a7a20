"""Edits a correct record so that it shows a bug."""

import json

import numpy as np

from gridse_check.promises.checks.inputs import read_sent_frames
from gridse_check.promises.checks.runner import check_record
from gridse_check.promises.checks.topology import TopologyLog
from gridse_check.promises.checks.values import build_dataset
from gridse_check.promises.grid import read_grid
from gridse_check.promises.record import Kind

VALUE_COLUMNS = ("u_pu", "u_angle", "u_sigma_pu")
ESTIMATE_KINDS = (Kind.ESTIMATE, Kind.LATEST, Kind.EVENT, Kind.ZONE, Kind.NEIGHBORS, Kind.INPUTS, Kind.SENSORS)
VIEW_KINDS = (Kind.FLOWS, Kind.CSV, Kind.BINARY, Kind.HISTORY, Kind.ALARMS, Kind.ALARM_LOG)


class RecordEditor:
    """Edits the responses of one complete estimate, `estimate`. `earlier_estimate` has an older topology version.

    Without `keeps_views` it deletes the reads of VIEW_KINDS, which would contradict every edited value.
    """

    def __init__(self, path, record, keeps_views=False):
        self._path = path
        if not keeps_views:
            for kind in VIEW_KINDS:
                record.execute_sql("DELETE FROM operations WHERE kind = ?", kind)
        self.record = record
        self.log = TopologyLog(record)
        estimates = [
            estimate
            for estimate in sorted(record.read_responses(Kind.ESTIMATE), key=lambda body: body["snapshot_id"])
            if estimate.get("missing_streams") == [] and "stale" not in estimate["buses"]["status"]
            if not self.log.has_late_change(estimate["snapshot_id"])
            if estimate["snapshot_id"] in record.read_run().snapshot_ids
        ]
        self.earlier_estimate, *_, self.estimate = estimates
        self.snapshot_id = self.estimate["snapshot_id"]
        zone_ids = self.estimate["buses"]["zone_id"]
        self.zone_id = max(zone_ids, key=zone_ids.count)
        self.zone_bus_ids = np.array(self.estimate["buses"]["id"])[np.equal(zone_ids, self.zone_id)].tolist()
        # Only this snapshot is solved again.
        record.execute_sql("UPDATE run SET first_snapshot_id = ?1, last_snapshot_id = ?1", self.snapshot_id)

    def edit_operation(self, operation, **columns):
        assignments = ", ".join(f"{name} = ?" for name in columns)
        statement = f"UPDATE operations SET {assignments} WHERE path = ? AND end_ms = ?"
        self.record.execute_sql(statement, *columns.values(), operation.path, operation.end_ms)

    def edit_response(self, operation, edit_body):
        edit_body(body := self.record.read_document(operation.response_digest))
        self.edit_operation(operation, response_digest=self.record.add_body(json.dumps(body).encode()))

    def edit_responses(self, edit_body, kinds=ESTIMATE_KINDS):
        """Edits every view of the estimate alike, so that the views do not contradict each other."""
        for operation in self.record.read_operations(*kinds, snapshot_id=self.snapshot_id):
            if operation.is_ok:
                self.edit_response(operation, edit_body)

    def set_bus_values(self, values_by_bus, kinds=ESTIMATE_KINDS):
        def edit_body(body):
            for index, bus_id in enumerate(body.get("buses", {}).get("id", [])):
                for name in values_by_bus.get(bus_id, {}).keys() & {"status", *VALUE_COLUMNS}:
                    body["buses"][name][index] = values_by_bus[bus_id][name]

        self.edit_responses(edit_body, kinds)

    def set_zone_stale(self, last_fresh_snapshot_id):
        def edit_body(body):
            for zone in body.get("zones", []):
                if zone["id"] == self.zone_id:
                    zone.update(status="stale", last_fresh_snapshot_id=last_fresh_snapshot_id)

        self.edit_responses(edit_body)

    def get_final_read(self):
        return self.record.read_operations(Kind.ESTIMATE, snapshot_id=self.snapshot_id)[-1]

    def read_view(self, kind, snapshot_id=None):
        return self.record.read_responses(kind, snapshot_id or self.snapshot_id)[0]

    def build_dataset(self, topology_version):
        frames, inputs = read_sent_frames(self.record, self.snapshot_id), self.read_view(Kind.INPUTS)
        return build_dataset(read_grid(self.record), self.log.states[topology_version], frames, inputs)

    def recompute_values(self, case, dataset):
        case.tolerances = self.read_view(Kind.TOPOLOGY)["tolerances"]
        self.set_bus_values(case.estimate_network(dataset).elements)

    def find_violated_checks(self):
        self.record.commit_changes()
        return check_record(self._path, process_count=1).findings.violated_checks
