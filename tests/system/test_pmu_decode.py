"""Checks `gridse pmu decode` against tshark."""

import binascii
import json
import struct

import pytest

from wireshark import assert_frames_match, decode_bytes, run_tshark, write_capture

FLOAT_PHASORS, FLOAT_ANALOGS, FLOAT_FREQUENCY = 2, 4, 8


def encode_frame(frame_type, body):
    frame = struct.pack(">BBHHII", 0xAA, frame_type << 4 | 2, len(body) + 16, 9, 1_800_000_000, 250_000) + body
    return frame + struct.pack(">H", binascii.crc_hqx(frame, 0xFFFF))


def encode_configuration_2(data_format):
    names = b"".join(name.ljust(16) for name in (b"VA", b"IA", b"P"))
    block = struct.pack(">16s5H48s3I2H", b"North", 3, data_format, 2, 1, 0, names, 915_527, 1 << 24 | 45_776, 1, 0, 1)
    return encode_frame(3, struct.pack(">IH", 1_000_000, 1) + block + struct.pack(">h", 60))


def encode_configuration_3(data_format, scale=None, offset=0):
    scale = (1 if data_format & FLOAT_PHASORS else 2.5) if scale is None else scale  # tshark scales no float.
    block = b"\5North" + struct.pack(">H16x4H", 3, data_format, 2, 1, 0) + b"\2VA\2IA\1P"
    block += struct.pack(">2xBxff2xBxffff12xc8x2H", 4, scale, offset, 12, scale**2, 0, 1 + offset, offset, b"P", 1, 1)
    return encode_frame(5, struct.pack(">HIH", 0, 1_000_000, 1) + block + struct.pack(">h", 50))


def encode_data(data_format):
    phasors, frequency, analog = (
        "f" if data_format & bit else "h" for bit in (FLOAT_PHASORS, FLOAT_FREQUENCY, FLOAT_ANALOGS)
    )
    second_parts = (-1.25, 3) if data_format & FLOAT_PHASORS else (-12_500, 30_000)
    values = (0x0883, 14_635, second_parts[0], 1092, second_parts[1], 59, -2, -77)
    return encode_frame(0, struct.pack(f">H4{phasors}2{frequency}{analog}", *values))


@pytest.mark.parametrize(("name", "frame_count"), [("1PMU_TCP", 252), ("1PMU_UDP", 356), ("4in1PMU_TCP", 1342)])
def test_every_captured_frame_decodes_to_tsharks_values(gridse_binary, reference_data, name, frame_count):
    capture_file = reference_data / f"c37118/C37.118_{name}.pcap"
    from_device = "(tcp.srcport == 4712 || udp.srcport == 4713) && !icmp && !tcp.analysis.retransmission"
    payloads = run_tshark(capture_file, "-Y", from_device, "-T", "fields", "-e", "tcp.payload", "-e", "udp.payload")
    frames = decode_bytes(gridse_binary, bytes.fromhex(payloads))
    assert len(frames) == frame_count
    assert_frames_match(frames, capture_file)


@pytest.mark.parametrize("encode_configuration", [encode_configuration_2, encode_configuration_3])
def test_every_format_decodes_to_tsharks_values(gridse_binary, tmp_path, encode_configuration):
    frames = [encode(data_format) for data_format in range(16) for encode in (encode_configuration, encode_data)]
    write_capture(tmp_path / "capture", frames)
    assert_frames_match(decode_bytes(gridse_binary, b"".join(frames)), tmp_path / "capture")


@pytest.mark.parametrize("data_format", [0, 1, 6, 7])
def test_configuration_3_scales_and_offsets_apply_to_every_format(gridse_binary, data_format):
    def decode_block(scale, offset):
        data = encode_configuration_3(data_format, scale, offset) + encode_data(data_format)
        return decode_bytes(gridse_binary, data)[0]["pmus"][0]

    raw, scaled, unset = decode_block(1, 0), decode_block(200, 0.5), decode_block(0, 0)
    assert scaled["phasors"][0]["magnitude"] == pytest.approx(200 * raw["phasors"][0]["magnitude"])
    assert scaled["phasors"][0]["angle"] == pytest.approx(raw["phasors"][0]["angle"] - 0.5)
    assert scaled["analogs"][0]["value"] == -77 * 1.5 + 0.5
    assert unset["phasors"][0]["magnitude"] == (raw["phasors"][0]["magnitude"] if data_format & FLOAT_PHASORS else None)


def test_skipped_input_is_reported(run_gridse, tmp_path):
    path = tmp_path / "stream"
    path.write_bytes(encode_data(0) + encode_configuration_2(0) + b"xyz" + encode_data(0) + encode_data(0)[:10])
    process = run_gridse("pmu", "decode", path)
    assert json.loads(process.stdout)["pmus"][0]["id"] == 3
    assert "skipped 13 bytes" in process.stderr
    assert "frame 1: no CFG-2 or CFG-3 of stream 9" in process.stderr


@pytest.mark.parametrize(
    ("data", "message"), [(b"text", "no C37.118 frame"), (encode_data(0), "no CFG-2"), (None, "No such file")]
)
def test_input_without_a_decodable_frame_is_an_error(run_gridse, tmp_path, data, message):
    if data:
        (tmp_path / "stream").write_bytes(data)
    process = run_gridse("pmu", "decode", tmp_path / "stream", check=False)
    assert (process.returncode, process.stdout) == (2, "")
    assert message in process.stderr
