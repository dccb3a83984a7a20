"""An unsolicited C37.118 stream over UDP, encoded independently of gridse."""

import socket
import struct
import subprocess
import time

import pytest

from gridse_check.phasor_frames import CONFIGURATION_FRAME, DATA_FRAME, encode_frame
from gridse_check.reference.dataset import write_dataset
from small_networks import Feeder


def encode_configuration(pmu_ids, valid_mask):
    """Each PMU has one digital word, whose first bit is named CB."""
    blocks = [struct.pack(">16x5H256s4H", pmu_id, 0, 0, 0, 1, b"CB", 0, valid_mask, 1, 0) for pmu_id in pmu_ids]
    return encode_frame(CONFIGURATION_FRAME, struct.pack(">IH", 1000, len(blocks)) + b"".join(blocks) + b"\0\1")


@pytest.mark.parametrize(
    ("pmu_ids", "valid_mask", "invalid_frame_count", "message"),
    [
        ([1], 1, 1, "1 points, 0 silent"),
        ([1, 2, 2], 1, 0, "1 points, 0 silent"),
        ([1, 1, 2], 1, 0, "several PMUs of the stream have this ID"),
        ([1], 2, 0, "DIGUNIT marks the bit as invalid"),
    ],
)
def test_only_the_affected_points_are_silent(
    gridse_binary, base_port, tmp_path, pmu_ids, valid_mask, invalid_frame_count, message
):
    feeder = Feeder(node_count=2)
    write_dataset(tmp_path / "network.json", feeder.dataset)
    (tmp_path / "points.csv").write_text(f"address,sensor,unit\npdc/1#CB,{feeder.lines[0]},status")
    (tmp_path / "telemetry.toml").write_text(
        'format_version = 1\npoints = "points.csv"\n[sources.pdc]\nprotocol = "c37.118"\nstream_id = 9\n'
        f'listen = ["127.0.0.1:{base_port}"]'
    )
    command = [gridse_binary, "points", "check", "network.json", "--telemetry", "telemetry.toml", "--period-ms", "500"]
    with (
        socket.socket(type=socket.SOCK_DGRAM) as sender,
        subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as process,
    ):
        while process.poll() is None:
            invalid_frames = [encode_frame(DATA_FRAME, b"")] * invalid_frame_count
            data_frame = encode_frame(DATA_FRAME, bytes(8 * len(pmu_ids)))
            for frame in (encode_configuration(pmu_ids, valid_mask), *invalid_frames, data_frame):
                sender.sendto(frame, ("127.0.0.1", base_port))
            time.sleep(0.05)
        assert message in process.stdout.read()
    assert process.returncode == (0 if "0 silent" in message else 1)
