"""Runs an outstation of another implementation as a child process: c104 for IEC 104, and yadnp3 for DNP3."""

import contextlib
import dataclasses
import datetime
import json
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple

COMMON_ADDRESS = 47
OUTSTATION_ADDRESS = 10
MASTER_ADDRESS = 1

Kind = Literal["analog", "untimed_analog", "single", "double", "tap"]


class Value(NamedTuple):
    """`number` is 1 for a closed switch. DNP3 rounds it to an integer. `address` is unique among all kinds."""

    kind: Kind
    address: int
    number: float
    is_valid: bool = True


@dataclasses.dataclass
class Settings:
    protocol: str
    port: int
    # The authority, the certificate and the private key. The master needs a certificate too.
    tls_files: Sequence[str] = ()
    accepts_one_master: bool = False  # IEC 104 then refuses a second connection. DNP3 always closes the first.
    host: str = "127.0.0.1"


def format_address(protocol: str, kind: Kind, address: int) -> str:
    """Returns a point's address in the point map, without its source."""
    if protocol == "iec104":
        return f"{COMMON_ADDRESS}/{address}"
    return f"{ {'single': 'binary', 'double': 'double_bit'}.get(kind, 'analog') }/{address}"


class Outstation:
    """Serves the last of each point's values, also after a restart."""

    def __init__(self, settings: Settings, values: Sequence[Value]) -> None:
        self.settings = settings
        self.values = {value.address: value for value in values}
        self.process: subprocess.Popen[str] | None = None

    def format_address(self, value: Value) -> str:
        return format_address(self.settings.protocol, value.kind, value.address)

    def format_source(self, name: str, port: int | None = None) -> str:
        """Returns the source's table for telemetry.toml."""
        text = f'[sources.{name}]\nprotocol = "{self.settings.protocol}"\n'
        text += f'address = "{self.settings.host}:{port or self.settings.port}"\n'
        if self.settings.protocol == "dnp3":
            text += f"outstation_address = {OUTSTATION_ADDRESS}\nmaster_address = {MASTER_ADDRESS}\n"
        return text

    def start_process(self) -> None:
        self.process = subprocess.Popen(
            [sys.executable, Path(__file__)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self._send_line({"settings": dataclasses.asdict(self.settings), "values": list(self.values.values())})
        self._wait_for_reply()

    def _wait_for_reply(self) -> None:
        assert self.process is not None and self.process.stdout is not None
        if self.process.stdout.readline() != "ready\n":
            raise RuntimeError(f"the outstation of {self.settings} has exited")

    def wait_until_applied(self) -> None:
        """Waits until a running outstation has taken on all values that were set."""
        if self.process is not None:
            self._send_line({})
            self._wait_for_reply()

    def close(self) -> None:
        if self.process is not None:
            with contextlib.suppress(BrokenPipeError), self.process:
                self.process.kill()
        self.process = None

    def set_values(self, values: Sequence[Value], clock_error_ms: int = 0, *, has_events: bool = True) -> None:
        self.values.update((value.address, value) for value in values)
        if self.process is not None:
            self._send_line({"values": values, "clock_error_ms": clock_error_ms, "has_events": has_events})

    def _send_line(self, document: dict[str, Any]) -> None:
        assert self.process is not None and self.process.stdin is not None
        print(json.dumps(document), file=self.process.stdin, flush=True)


class _Iec104Server:
    def __init__(self, settings: Settings, values: Sequence[Value]) -> None:
        import c104

        self.c104 = c104
        security = None
        if settings.tls_files:
            security = c104.TransportSecurity(validate=True, only_known=False)
            security.set_ca_certificate(settings.tls_files[0])
            security.set_certificate(*settings.tls_files[1:])
        self.server = c104.Server(
            ip=settings.host,
            port=settings.port,
            max_connections=int(settings.accepts_one_master),
            transport_security=security,
        )
        station = self.server.add_station(common_address=COMMON_ADDRESS)
        assert station is not None
        types = {"analog": "M_ME_TF_1", "untimed_analog": "M_ME_NC_1", "single": "M_SP_NA_1", "double": "M_DP_TB_1"}
        self.points: dict[int, Any] = {
            value.address: station.add_point(value.address, getattr(c104.Type, types.get(value.kind, "M_ST_TB_1")))
            for value in values
        }
        self.set_values(values, time.time(), has_events=False)
        self.server.start()

    def set_values(self, values: Sequence[Value], time_s: float, *, has_events: bool) -> None:
        c104 = self.c104
        tag = datetime.datetime.fromtimestamp(time_s, datetime.UTC)
        batches: dict[str, list[Any]] = {}
        for kind, address, number, is_valid in values:
            point = self.points[address]
            quality = c104.Quality() if is_valid else c104.Quality.Invalid
            if kind == "single":
                point.info = c104.SingleInfo(bool(number), quality)
            elif kind == "double":
                point.info = c104.DoubleInfo(c104.Double.ON if number else c104.Double.OFF, quality, tag)
            elif kind == "tap":
                point.info = c104.StepInfo(c104.Int7(int(number)), False, quality, tag)
            elif kind == "analog":
                point.info = c104.ShortInfo(number, quality, tag)
            else:
                point.info = c104.ShortInfo(number, quality)
            batches.setdefault(kind, []).append(point)
        for points in batches.values() if has_events else ():
            self.server.transmit_batch(c104.Batch(c104.Cot.SPONTANEOUS, points))


class _Dnp3Server:
    def __init__(self, settings: Settings, values: Sequence[Value]) -> None:
        import opendnp3  # type: ignore[import-untyped]

        self.dnp3 = dnp3 = opendnp3
        self.manager = dnp3.DNP3Manager(1)
        endpoint = dnp3.IPEndpoint(settings.host, settings.port)
        arguments = ("server", dnp3.levels.NOTHING, dnp3.ServerAcceptMode.CloseExisting, endpoint)
        if settings.tls_files:
            self.channel = self.manager.AddTLSServer(*arguments, dnp3.TLSConfig(*settings.tls_files), None)
        else:
            self.channel = self.manager.AddTCPServer(*arguments, None)
        config = dnp3.OutstationStackConfig(dnp3.DatabaseConfig(max(value.address for value in values) + 1))
        config.database.time_and_interval, config.database.octet_string = {}, {}
        config.link.LocalAddr, config.link.RemoteAddr = OUTSTATION_ADDRESS, MASTER_ADDRESS
        config.outstation.eventBufferConfig = dnp3.EventBufferConfig.AllTypes(2 * len(values))
        config.outstation.params.allowUnsolicited = True
        self.callbacks = dnp3.ICommandHandler(), dnp3.IOutstationApplication()
        self.outstation = self.channel.AddOutstation("outstation", *self.callbacks, config)
        self.set_values(values, time.time(), has_events=False)
        self.outstation.Enable()

    def set_values(self, values: Sequence[Value], time_s: float, *, has_events: bool) -> None:
        dnp3 = self.dnp3
        builder, tag = dnp3.UpdateBuilder(), dnp3.DNPTime(int(time_s * 1000))
        mode = dnp3.EventMode.Force if has_events else dnp3.EventMode.Suppress
        for kind, address, number, is_valid in values:
            flags = dnp3.Flags(0x01 if is_valid else 0x04)  # online, or communication lost
            if kind == "single":
                builder.Update(dnp3.Binary(bool(number), flags, tag), address, mode)
            elif kind == "double":
                state = dnp3.DoubleBit.DETERMINED_ON if number else dnp3.DoubleBit.DETERMINED_OFF
                point = dnp3.DoubleBitBinary(state)
                point.flags, point.time = dnp3.Flags(flags.value | int(state) << 6), tag  # The flags have the state.
                builder.Update(point, address, mode)
            else:
                builder.Update(dnp3.Analog(round(number), flags, tag), address, mode)
        self.outstation.Apply(builder.Build())


def _serve_values() -> None:
    start = json.loads(sys.stdin.readline())
    settings = Settings(**start["settings"])
    server_type = _Iec104Server if settings.protocol == "iec104" else _Dnp3Server
    server = server_type(settings, [Value(*value) for value in start["values"]])
    print("ready", flush=True)
    for update in map(json.loads, sys.stdin):
        if not update:
            print("ready", flush=True)
            continue
        values = [Value(*value) for value in update["values"]]
        server.set_values(values, time.time() + update["clock_error_ms"] / 1000, has_events=update["has_events"])


if __name__ == "__main__":
    _serve_values()
