"""The checker's telemetry devices and their broker, outside the machines, and their faults."""

import contextlib
import json
import signal
import time

from cluster.broker import Broker
from gridse_check.promises.devices.concentrator import Concentrator
from gridse_check.promises.devices.mqtt import MqttDevice
from gridse_check.promises.devices.outstation import OutstationDevice
from gridse_check.promises.devices.sources import Protocol, plan_sources, write_telemetry_files
from gridse_check.promises.grid import Grid
from gridse_check.promises.workload.scenarios import load_scenarios

DEVICE_TYPES = {Protocol.MQTT: MqttDevice, Protocol.C37118: Concentrator}
# On both sides of the sources' timeouts.
FAULT_DURATIONS_S = 0.3, 2, 7


@contextlib.contextmanager
def pause_process(process):
    process.send_signal(signal.SIGSTOP)
    yield
    process.send_signal(signal.SIGCONT)


class DeviceSite:
    """The other devices listen on the ports after `broker_port`."""

    def __init__(self, binary, workload_directory, period_ms, host, broker_port):
        grid = Grid(json.loads((workload_directory / "input.json").read_bytes()))
        sources = plan_sources(grid, load_scenarios(grid, workload_directory / "updates.json"), broker_port)
        self.config_path = write_telemetry_files(sources, host, period_ms, workload_directory)
        self._broker = Broker(binary.with_name("libexec") / "mosquitto", workload_directory, broker_port, host)
        self.devices = [DEVICE_TYPES.get(source.protocol, OutstationDevice)(source, grid, host) for source in sources]

    @contextlib.contextmanager
    def _keep_broker_stopped(self):
        self._broker.stop_process()
        yield
        self._broker.start_process()

    @contextlib.contextmanager
    def _drop_connections(self, concentrator):
        concentrator.drop_connections()
        yield

    def choose_fault(self, rng, deployment):
        """Returns a fault's kind, its target, and a context in which it lasts for at least a random duration."""
        outstation, concentrator = (
            rng.choice([device for device in self.devices if isinstance(device, device_type)])
            for device_type in (OutstationDevice, Concentrator)
        )
        machine, _ = rng.choice(deployment.find_nodes("gateway"))
        ports = {device.source.port for device in self.devices}
        kind, target, fault = rng.choice(
            [
                ("killed broker", "broker", self._keep_broker_stopped()),
                ("paused broker", "broker", pause_process(self._broker.process)),
                ("killed outstation", outstation.source.protocol, outstation.keep_stopped()),
                ("paused outstation", outstation.source.protocol, pause_process(outstation.outstation.process)),
                ("reset of a concentrator", concentrator.source.name, self._drop_connections(concentrator)),
                ("gateway cut off from the devices", machine.host, machine.drop_packets_from_ports(ports)),
            ]
        )
        duration_s = rng.choice(FAULT_DURATIONS_S)

        @contextlib.contextmanager
        def prolong_fault():
            end_time_s = time.monotonic() + duration_s
            with fault:
                yield
                time.sleep(max(0, end_time_s - time.monotonic()))

        return kind, target, prolong_fault()

    def close(self):
        for device in self.devices:
            device.close()
        self._broker.stop_process()
