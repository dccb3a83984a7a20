"""Compares codecs on the uncompressed blobs of one segment file. Needs the zstandard package."""

import sqlite3
import sys
import time

import numpy as np
import zstandard


def transpose(content, stride):
    size = len(content) // stride * stride
    return np.frombuffer(content[:size], np.uint8).reshape(-1, stride).T.tobytes() + content[size:]


def read_varint(content, offset):
    value = shift = 0
    while content[offset] & 128:
        value |= (content[offset] & 127) << shift
        shift, offset = shift + 7, offset + 1
    return value | content[offset] << shift, offset + 1


def split_columns(content, schema, columns, rest, path=()):
    offset = 0
    while offset < len(content):
        tag, start = read_varint(content, offset)
        value, start = (0, start + 8) if tag & 7 == 1 else read_varint(content, start)
        end = start + (value if tag & 7 == 2 else 0)
        child = schema.get(tag >> 3)
        rest += content[offset : start if child else end]
        if isinstance(child, dict):
            split_columns(content[start:end], child, columns, rest, (*path, tag))
        elif child:
            columns.setdefault((*path, tag, child), bytearray()).extend(content[start:end])
        offset = end


def is_shard(content):
    columns = {}
    split_columns(content, {3: 1, 5: 1}, columns, bytearray())
    return sum(map(bool, columns.values())) == 2


def transpose_columns(content):
    columns, rest = {}, bytearray()
    split_columns(content, {5: {3: {9: 8, 10: 8, 11: 8}}} if is_shard(content) else {4: {4: 32}}, columns, rest)
    return bytes(rest) + b"".join(transpose(bytes(column), path[-1]) for path, column in columns.items())


snapshots = {}
for snapshot_id, content in sqlite3.connect(sys.argv[1]).execute("SELECT snapshot_id, content FROM blobs"):
    snapshots.setdefault(snapshot_id, []).append(content)
first, *others = snapshots.values()
others = others[-3:]
blobs = [blob for snapshot in others for blob in snapshot]
shards = np.array([is_shard(blob) for blob in blobs])
raw = np.array([len(blob) for blob in blobs])
print(f"{len(blobs) / len(others)} blobs, {raw.sum() / len(others):.0f} bytes, {raw[shards].sum() / raw.sum():.0%} shards")
transforms = {
    "plain": bytes,
    "stride 8": lambda content: transpose(content, 8),
    "stride 32": lambda content: transpose(content, 32),
    "columns": transpose_columns,
}
for name, transform in transforms.items():
    inputs = [transform(blob) for blob in blobs]
    prefix = b"".join(map(transform, first))
    for level, use_dictionary in [(1, False), (3, False), (9, False), (1, True), (3, True), (6, True)]:
        dictionary = zstandard.ZstdCompressionDict(prefix, zstandard.DICT_TYPE_RAWCONTENT) if use_dictionary else None
        if dictionary:
            dictionary.precompute_compress(level=level)
        compressor = zstandard.ZstdCompressor(level=level, dict_data=dictionary)
        start_time = time.process_time()
        sizes = np.array([len(compressor.compress(content)) for content in inputs])
        cpu_ms = (time.process_time() - start_time) * 1000 / len(others)
        ratios = [sizes[mask].sum() / raw[mask].sum() for mask in (shards | True, shards, ~shards)]
        print(name, level, use_dictionary, *(f"{ratio:.1%}" for ratio in ratios), f"{cpu_ms:.0f} ms", sep="\t")
for level in (1, 3):
    print("one frame", level, f"{len(zstandard.compress(b''.join(blobs), level)) / raw.sum():.1%}")
