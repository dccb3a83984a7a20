"""Compares `gridse pmu decode` with tshark's dissection of the same C37.118 bytes."""

import json
import math
import re
import subprocess
from datetime import UTC, datetime

import pytest

NUMBER = r" *(-?[\d.]+)"
# tshark prints three decimals, and computes in single precision.
TOLERANCE = {"abs": 6e-4, "rel": 2e-7}


def run_tshark(capture_file, *arguments):
    return subprocess.run(
        ["tshark", "-n", "-r", capture_file, *arguments], capture_output=True, check=True
    ).stdout.decode()


def decode_bytes(gridse_binary, data):
    output = subprocess.run([gridse_binary, "pmu", "decode", "-"], input=data, capture_output=True, check=True)
    assert output.stderr == b""
    return [json.loads(line) for line in output.stdout.splitlines()]


def write_capture(capture_file, frames):
    """Write each frame as a UDP datagram from the standard port."""
    dump = "".join(f"0000 {frame.hex(' ')}\n" for frame in frames)
    subprocess.run(["text2pcap", "-q", "-u", "4713,50000", "-", capture_file], input=dump.encode(), check=True)


def assert_block_matches(pmu, text):
    assert pmu["station"] == text.partition('"')[0].strip()
    status_fields = re.findall(r"([01. ]{19}) = ", text)
    assert pmu["stat"] == sum(int(field.replace(".", "0").replace(" ", ""), 2) for field in status_fields)
    phasors = re.findall(rf'Phasor #\d+: "(.*)",{NUMBER}([VA]) ∠{NUMBER}°', text)
    for phasor, (name, magnitude, unit, angle) in zip(pmu["phasors"], phasors, strict=True):
        assert (phasor["name"], phasor["unit"]) == (name.strip(), unit)
        values = [phasor["magnitude"], math.degrees(phasor["angle"])]
        assert values == pytest.approx([float(magnitude), float(angle)], **TOLERANCE)
    analogs = re.findall(rf'Analog value #\d+: "(.*)",{NUMBER}', text)
    assert pmu["analogs"] == [
        {"name": name.strip(), "value": pytest.approx(float(value), **TOLERANCE)} for name, value in analogs
    ]
    assert pmu["digitals"] == [int(word, 16) for word in re.findall(r"Digital status word #\d+: (\w+)", text)]
    for key, label in (("frequency_hz", "actual frequency(?: value)?"), ("rocof_hz_per_s", "change of frequency")):
        assert pmu[key] == pytest.approx(float(re.search(f"(?i){label}:{NUMBER}", text)[1]), **TOLERANCE)


def assert_frames_match(frames, capture_file):
    """Assert that tshark finds no error in the capture, and that its data frames have the values of `frames`."""
    dissection = run_tshark(capture_file, "-Y", "synphasor && !icmp", "-O", "synphasor")
    assert "Malformed" not in dissection
    texts = dissection.split("IEEE C37.118 Synchrophasor Protocol, ")[1:]
    assert all(text.partition("\n")[0].endswith("[correct]") for text in texts)
    for frame, text in zip(frames, [text for text in texts if text.startswith("Data Frame")], strict=True):
        header, *blocks = text.split('Station: "')
        assert frame["stream_id"] == int(re.search(r"Stream source ID\): (\d+)", header)[1])
        second = datetime.strptime(re.search(r"SOC time stamp: (.*)\.0+ UTC", header)[1], "%b %d, %Y %H:%M:%S")
        fraction_ms = float(re.search(f"Fraction of second:{NUMBER}", header)[1])
        assert frame["time_us"] == pytest.approx(
            second.replace(tzinfo=UTC).timestamp() * 1e6 + fraction_ms * 1e3, abs=1
        )
        for pmu, block in zip(frame["pmus"], blocks, strict=True):
            assert_block_matches(pmu, block)
