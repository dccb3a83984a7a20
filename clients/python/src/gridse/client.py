"""One method per operation of the HTTP API (docs/http-api.md)."""

import io
import json
import os
import time
import uuid
from collections.abc import Collection, Iterable, Mapping, Sequence
from http import HTTPStatus
from pathlib import Path
from typing import Any, Literal, Self, TypeAlias, TypedDict, Unpack, cast
from urllib.parse import quote, urlencode

import numpy as np
import pandas as pd

from .areas import AreaDirectory
from .errors import GridseError, RequestError
from .frames import Frame, encode_frame
from .results import (
    BINARY_MEDIA_TYPE,
    Alarm,
    AlarmList,
    Estimate,
    Expired,
    ModelActivation,
    Outcome,
    ProfileUpload,
    Study,
    TopologyChange,
    decode_outcome,
    decode_report,
)
from .subscription import Subscription
from .transport import HEDGE_DELAY_S, Transport

DEFAULT_PERIOD_MS = 2000
DEFAULT_TIMEOUT_S = 10
GATEWAYS_PER_AREA = 2
LONG_POLL_S = 5
MODEL_WAIT_S = 120
MODEL_HEDGE_DELAY_S = 15
UPLOAD_WAIT_S = 600
UPLOAD_HEDGE_DELAY_S = 120
BULK_HEDGE_DELAY_S = 2
ALARMS_PER_REQUEST = 20_000

View: TypeAlias = Literal["voltages", "flows", "sensors", "states", "inputs", "frozen"]
AggregateTable: TypeAlias = Literal["aggregates", "phases", "service_voltages", "unbalances", "loadings"]
# A power-grid-model input dataset, the path of one, or a topology version whose model is activated again.
Model: TypeAlias = Mapping[str, Any] | str | os.PathLike[str] | int


class Filters(TypedDict, total=False):
    """A bus must match every filter that is given. `table` selects one of the view's tables."""

    area: int | Collection[int]
    feeder: int | Collection[int]
    zone: int | Collection[int]
    bus: int | Collection[int]
    table: str


class Client:
    """A thread-safe client of one cluster.

    A method raises RequestError if the cluster refuses the request, and UnavailableError if no gateway completes it
    within `timeout_s`.
    """

    def __init__(
        self,
        gateways: Sequence[str],
        token: str,
        *,
        period_ms: int = DEFAULT_PERIOD_MS,
        certificate_authority: str | os.PathLike[str] | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> None:
        self.period_ms = period_ms
        self._transport = Transport(gateways, token, certificate_authority, timeout_s)
        # Two gateways both serve every area.
        self._areas = AreaDirectory(self.get_areas if len(gateways) > GATEWAYS_PER_AREA else list)
        self._unconfirmed_rollback_id: str | None = None

    @classmethod
    def from_cluster_file(
        cls, path: str | os.PathLike[str], *, token: str | None = None, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> Self:
        """Read a cluster.json. `token` replaces the file's."""
        cluster = json.loads(Path(path).read_bytes())
        authority = cluster.get("certificate_authority")
        return cls(
            cluster["gateways"],
            cluster["token"] if token is None else token,
            period_ms=cluster.get("period_ms", DEFAULT_PERIOD_MS),
            certificate_authority=authority and Path(path).parent / authority,
            timeout_s=timeout_s,
        )

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def wait_until_ready(self) -> None:
        """Return when a gateway reports that a snapshot sent now would be published."""
        self._transport.send_request("GET", "/readyz")

    def wait_for_next_snapshot(self) -> int:
        """Sleep until the next multiple of the period on this machine's clock, and return it as a snapshot ID."""
        time_ms = time.time_ns() // 1_000_000
        snapshot_id = (time_ms // self.period_ms + 1) * self.period_ms
        time.sleep((snapshot_id - time_ms) / 1000)
        return snapshot_id

    def send_frame(
        self,
        snapshot_id: int,
        frame: Frame,
        stream: str = "default",
        *,
        held: Iterable[int] = (),
        pseudo: Iterable[int] = (),
        model_version: int | None = None,
    ) -> Literal["received", "late"]:
        """Send all that `stream` has for the snapshot to its area's gateways, and return the first answer.

        `held` has the IDs of the sensors whose readings were measured earlier, and `pseudo` of those not measured.
        `model_version` names the model whose IDs they are (docs/models.md).
        """
        area_urls = self._areas.find_gateways(stream)
        query = "" if model_version is None else f"?model_version={model_version}"
        body = self._transport.send_request(
            "POST",
            f"/v1/snapshots/{snapshot_id}/streams/{quote(stream, safe='')}{query}",
            encode_frame(frame, held, pseudo),
            media_type="application/octet-stream",
            copy_count=max(GATEWAYS_PER_AREA, len(area_urls)),
            preferred_urls=area_urls,
        )
        return json.loads(body)["status"]

    def get_latest_estimate(self, view: View = "voltages", **filters: Unpack[Filters]) -> Estimate:
        """Return the newest published estimate, which is never older than one that any client has received."""
        return cast(Estimate, self._read_outcome("latest", view, filters))

    def get_outcome(
        self, snapshot_id: int, view: View = "voltages", *, wait_s: float = 0, **filters: Unpack[Filters]
    ) -> Outcome:
        """Raise NotFoundError if the snapshot is still undecided after `wait_s`, which may be up to 60."""
        return self._read_outcome(snapshot_id, view, filters, wait_s)

    def subscribe(
        self, view: View = "voltages", *, after: int | None = None, **filters: Unpack[Filters]
    ) -> Subscription:
        """Iterate over the outcomes after the snapshot ID `after`, by default those decided after this call.

        `after=0` starts at the oldest retained one.
        """
        log = self._exchange_json("GET", "/v1/snapshots")
        period_ms = log["period_ms"]
        first_id = log["first_retained_snapshot_id" if after == 0 else "first_snapshot_id"]
        last_id = log["last_snapshot_id"] if after is None else max(after, first_id - period_ms)

        def wait_for_decision(after_id: int) -> int:
            body = self._fetch_resource("/v1/snapshots", {"after": after_id}, "application/json", LONG_POLL_S)
            return json.loads(body)["last_snapshot_id"]

        def read_outcome(snapshot_id: int) -> Outcome:
            # Switching may remove a feeder or zone for some snapshots, which must not end the subscription.
            return self._read_outcome(snapshot_id, view, {**filters, "allow_absent": "true"})

        return Subscription(last_id - last_id % period_ms, period_ms, wait_for_decision, read_outcome)

    def get_history(
        self, bus_id: int, from_ms: int | None = None, to_ms: int | None = None, *, model_version: int | None = None
    ) -> pd.DataFrame:
        """Return one row per snapshot in the inclusive range, indexed by UTC time. The default is the last 300.

        `bus_id` is an ID of the model `model_version`, or of the newest.
        """
        history = self._fetch_history(bus_id, {"from": from_ms, "to": to_ms, "model_version": model_version})
        return history.astype({"topology_version": "Int64"})

    def get_phase_history(
        self, bus_id: int, from_ms: int | None = None, to_ms: int | None = None, *, model_version: int | None = None
    ) -> pd.DataFrame:
        """Return one row per phase of each per-phase estimate in that range, indexed by UTC time and `phase`."""
        query = {"from": from_ms, "to": to_ms, "table": "phases", "model_version": model_version}
        history = self._fetch_history(bus_id, query)
        return history.set_index("phase", append=True)

    def _fetch_history(self, bus_id: int, query: dict[str, Any]) -> pd.DataFrame:
        _, tables = decode_report(self._fetch_resource(f"/v1/buses/{bus_id}/history", query, BINARY_MEDIA_TYPE))
        history = tables[query.get("table", "history")].reset_index().astype({"snapshot_id": "int64"})
        return history.set_index(pd.to_datetime(history["snapshot_id"], unit="ms", utc=True).rename("time"))

    def get_aggregates(
        self,
        from_ms: int | None = None,
        to_ms: int | None = None,
        table: AggregateTable = "aggregates",
        *,
        part: tuple[int, int] = (0, 1),
        **filters: int | Collection[int],
    ) -> pd.DataFrame:
        """Return the complete intervals that start in the inclusive range (docs/aggregates.md).

        The filters are area, feeder, zone, and bus or branch. IDs are those of the newest model, or of `model_version`.
        `part` is an index and a count. The result's `attrs` have `interval_ms` and `complete_time_ms`.
        """
        parameters = {"from": from_ms, "to": to_ms, "table": table, "part": part[0], "part_count": part[1], **filters}
        body = self._fetch_resource("/v1/aggregates", parameters, BINARY_MEDIA_TYPE, hedge_delay_s=BULK_HEDGE_DELAY_S)
        metadata, tables = decode_report(body)
        rows = tables[table].reset_index().astype({"start_time_ms": "int64"})
        rows.attrs.update(metadata)
        return rows

    def change_topology(
        self,
        update: Mapping[str, Any],
        *,
        effective_time_ms: int | None = None,
        request_id: str | None = None,
        model_version: int | None = None,
    ) -> TopologyChange:
        """Set statuses and taps. Pass a `request_id` to be able to repeat the call after an UnavailableError.

        `model_version` names the model whose IDs `update` has (docs/models.md).
        """
        return self._post_change({"effective_time_ms": effective_time_ms, "update": update}, request_id, model_version)

    def _post_change(self, body: dict[str, Any], request_id: str | None, model_version: int | None) -> TopologyChange:
        request = {"request_id": str(uuid.uuid4()) if request_id is None else request_id, **body}
        if model_version is not None:
            request["model_version"] = model_version
        return TopologyChange.from_json(self._exchange_json("POST", "/v1/topology/changes", request))

    def run_study(self, update: Mapping[str, Any], snapshot_id: int | Literal["latest"] = "latest") -> Study:
        """Predict the result of `update`, which may also set p_specified and q_specified. It records nothing."""
        body = self._transport.send_request(
            "POST",
            f"/v1/estimates/{snapshot_id}/studies",
            json.dumps({"update": update}, default=_convert_numpy_value).encode(),
            response_media_type=BINARY_MEDIA_TYPE,
            hedge_delay_s=BULK_HEDGE_DELAY_S,
        )
        metadata, tables = decode_report(body)
        return Study.from_json(metadata | {"tables": tables})

    def release_switches(
        self, element_ids: Sequence[int], *, request_id: str | None = None, model_version: int | None = None
    ) -> TopologyChange:
        """End the overrides of these elements, so that their statuses and taps follow the telemetry again."""
        return self._post_change({"release": list(element_ids)}, request_id, model_version)

    def get_areas(self) -> list[dict[str, Any]]:
        """Return each area's ID, bus count, substations, gateways and streams."""
        return self._exchange_json("GET", "/v1/areas")["areas"]

    def get_topology(self, version: int | Literal["latest"] = "latest") -> dict[str, Any]:
        """Return the version's change, streams, feeders and zones."""
        return self._exchange_json("GET", f"/v1/topology/{version}")

    def get_network(self, version: int | Literal["latest"] = "latest") -> dict[str, Any]:
        """Return the network under that version, as a power-grid-model input dataset."""
        return self._exchange_json("GET", f"/v1/topology/{version}/network")

    def list_models(self) -> list[ModelActivation]:
        """Return the last 100 activations, newest first, without their differences."""
        return [ModelActivation.from_json(model) for model in self._exchange_json("GET", "/v1/models")["models"]]

    def compare_model(self, model: Model) -> dict[str, Any]:
        """Validate `model`, and return what its activation would change."""
        return self._post_model(model, {"dry_run": "true"})["difference"]

    def activate_model(self, model: Model, *, request_id: str | None = None) -> ModelActivation:
        """Replace the network model. Elements of both models keep their current statuses and taps."""
        request_id = str(uuid.uuid4()) if request_id is None else request_id
        return ModelActivation.from_json(self._post_model(model, {"request_id": request_id}))

    def roll_back_model(self, *, request_id: str | None = None) -> ModelActivation:
        """Activate the model that the active one replaced.

        After an UnavailableError, the next call repeats that rollback, and so does not undo it. Another Client does so
        if both calls have the same `request_id`.
        """
        models = self.list_models()
        repeated_id = self._unconfirmed_rollback_id if request_id is None else request_id
        applied_model = next((model for model in models if repeated_id and model.request_id == repeated_id), None)
        if applied_model and (request_id is not None or applied_model is models[0]):
            self._unconfirmed_rollback_id = None
            return applied_model
        if len(models) == 1:
            raise GridseError("the active model is the initial one, so there is no earlier model")
        if applied_model or repeated_id is None:
            repeated_id = str(uuid.uuid4())
        self._unconfirmed_rollback_id = repeated_id
        # A repeated activation replaces the model with itself.
        replaced_model = next((model for model in models if model.model_sha256 != models[0].model_sha256), models[1])
        activation = self.activate_model(replaced_model.topology_version, request_id=repeated_id)
        self._unconfirmed_rollback_id = None
        return activation

    def upload_load_profiles(
        self,
        meter_data: pd.DataFrame | str | os.PathLike[str],
        *,
        time_zone: str | None = None,
        interval_minutes: int | None = None,
        dry_run: bool = False,
        request_id: str | None = None,
    ) -> ProfileUpload:
        """Merge interval energy into the load profiles (docs/load-profiles.md). Only the first needs `time_zone`.

        `meter_data` is the path of a CSV file, or a table with its columns. Any invalid row refuses all of it.
        """
        if isinstance(meter_data, pd.DataFrame):
            body = meter_data.to_csv(index=any(meter_data.index.names)).encode()
        else:
            body = Path(meter_data).read_bytes()
        parameters = {
            "request_id": str(uuid.uuid4()) if request_id is None else request_id,
            "time_zone": time_zone,
            "interval_minutes": interval_minutes,
            "dry_run": "true" if dry_run else None,
        }
        query = urlencode({name: value for name, value in parameters.items() if value is not None})
        # This request is hedged soon, so it selects a gateway that responds.
        self._transport.send_request("GET", "/v1/load-profiles")
        response = self._transport.send_request(
            "POST",
            f"/v1/load-profiles?{query}",
            body,
            media_type="text/csv",
            wait_s=UPLOAD_WAIT_S,
            hedge_delay_s=UPLOAD_HEDGE_DELAY_S,
        )
        return ProfileUpload.from_json(json.loads(response))

    def remove_load_profiles(self, *, request_id: str | None = None) -> TopologyChange:
        """Return every load to its specified power."""
        query = urlencode({"request_id": str(uuid.uuid4()) if request_id is None else request_id})
        return TopologyChange.from_json(self._exchange_json("DELETE", f"/v1/load-profiles?{query}"))

    def get_calibration_status(self) -> dict[str, Any]:
        """Return whether the calibration is frozen, its last round and its parts."""
        return self._exchange_json("GET", "/v1/calibration")

    def get_calibration(self, version: int | Literal["latest"] = "latest") -> dict[str, Any]:
        """Return the calibration of that topology version, in the format of `gridse calibrate`."""
        return self._exchange_json("GET", f"/v1/topology/{version}/calibration")

    def get_findings(
        self, version: int | Literal["latest"] = "latest", *, feeder: int | Collection[int] | None = None
    ) -> pd.DataFrame:
        """Return the bad sensors and model errors that the calibration has found, by descending effect."""
        body = self._fetch_resource(f"/v1/topology/{version}/findings", {"feeder": feeder}, "text/csv")
        return pd.read_csv(io.BytesIO(body))

    def get_corrected_network(self, version: int | Literal["latest"] = "latest") -> dict[str, Any]:
        """Return the network with the calibration's corrections, as a power-grid-model input dataset."""
        return self._exchange_json("GET", f"/v1/topology/{version}/corrected-network")

    def freeze_calibration(self, *, request_id: str | None = None) -> TopologyChange:
        return self._change_calibration("freeze", request_id)

    def resume_calibration(self, *, request_id: str | None = None) -> TopologyChange:
        return self._change_calibration("resume", request_id)

    def roll_back_calibration(self, version: int, *, request_id: str | None = None) -> TopologyChange:
        """Restore and freeze the calibration of that topology version. Version 1 has none."""
        return self._change_calibration("rollback", request_id, to=version)

    def get_alarms(self) -> AlarmList:
        document = self._exchange_json("GET", "/v1/alarms")
        return AlarmList.from_json(document | {"alarms": [Alarm.from_json(alarm) for alarm in document["alarms"]]})

    def get_alarm_log(
        self, from_ms: int | None = None, to_ms: int | None = None, *, feeder: int | Collection[int] | None = None
    ) -> list[Alarm]:
        """Return every alarm that was active at some time of the inclusive range, newest first."""
        alarms: list[Alarm] = []
        parameters = {"from": from_ms, "to": to_ms, "feeder": feeder, "limit": ALARMS_PER_REQUEST}
        while True:
            body = self._fetch_resource("/v1/alarms/log", parameters, "application/json", 0, BULK_HEDGE_DELAY_S)
            page = json.loads(body)
            alarms += map(Alarm.from_json, page["alarms"])
            if page["next_before_ms"] is None:
                return alarms
            parameters["before"] = page["next_before_ms"]

    def acknowledge_alarm(self, alarm_id: int) -> Alarm:
        return Alarm.from_json(self._exchange_json("POST", f"/v1/alarms/{alarm_id}/acknowledgement"))

    def get_alarm_settings(self) -> dict[str, Any]:
        return self._exchange_json("GET", "/v1/alarms/settings")

    def set_alarm_settings(self, settings: Mapping[str, Any]) -> dict[str, Any]:
        """Replace the settings, and return them. An omitted member takes its default."""
        # The version keeps a copy of this request that a paused gateway holds from overwriting a later change.
        request = {"version": self.get_alarm_settings()["version"], **settings}
        return self._exchange_json("PUT", "/v1/alarms/settings", request)

    def get_status(self) -> dict[str, Any]:
        return self._exchange_json("GET", "/v1/status")

    def _change_calibration(self, action: str, request_id: str | None, **parameters: int) -> TopologyChange:
        query = urlencode({"request_id": str(uuid.uuid4()) if request_id is None else request_id, **parameters})
        return TopologyChange.from_json(self._exchange_json("POST", f"/v1/calibration/{action}?{query}"))

    def _post_model(self, model: Model, parameters: Mapping[str, str]) -> dict[str, Any]:
        path, body = "/v1/models", None
        if isinstance(model, int | np.integer):
            path = f"/v1/models/{model}/activation"
        elif isinstance(model, Mapping):
            body = json.dumps(model, default=_convert_numpy_value).encode()
        else:
            body = Path(model).read_bytes()
        response = self._transport.send_request(
            "POST", f"{path}?{urlencode(parameters)}", body, wait_s=MODEL_WAIT_S, hedge_delay_s=MODEL_HEDGE_DELAY_S
        )
        return json.loads(response)

    def _read_outcome(
        self, snapshot: int | str, view: View, parameters: Mapping[str, Any], wait_s: float = 0
    ) -> Outcome:
        path = f"/v1/estimates/{snapshot}" + ("" if view == "voltages" else f"/{view}")
        try:
            return decode_outcome(self._fetch_resource(path, parameters, BINARY_MEDIA_TYPE, wait_s))
        except RequestError as error:
            if error.status != HTTPStatus.GONE:
                raise
            return Expired(int(snapshot), error.detail)

    def _fetch_resource(
        self,
        path: str,
        parameters: Mapping[str, Any],
        media_type: str,
        wait_s: float = 0,
        hedge_delay_s: float = HEDGE_DELAY_S,
    ) -> bytes:
        """GET `path`. With `wait_s`, this is a long poll on two gateways."""
        query = {name: _format_parameter(value) for name, value in parameters.items() if value is not None}
        if wait_s:
            query["wait_ms"] = str(round(1000 * wait_s))
        area = query.get("area", "").partition(",")[0]
        return self._transport.send_request(
            "GET",
            f"{path}?{urlencode(query, safe=',')}",
            response_media_type=media_type,
            copy_count=2 if wait_s else 1,
            wait_s=wait_s,
            hedge_delay_s=hedge_delay_s,
            preferred_urls=self._areas.find_gateways(int(area)) if area.isdecimal() else (),
        )

    def _exchange_json(self, method: str, path: str, document: object = None) -> dict[str, Any]:
        body = None if document is None else json.dumps(document, default=_convert_numpy_value).encode()
        return json.loads(self._transport.send_request(method, path, body))


def _format_parameter(value: object) -> str:
    return ",".join(map(str, value)) if isinstance(value, Collection) and not isinstance(value, str) else str(value)


def _convert_numpy_value(value: object) -> object:
    if not isinstance(value, np.generic | np.ndarray):
        raise TypeError(f"cannot encode {value!r} as JSON")
    return value.tolist()
