"""Appends steps of 1 MB to the Zarr array tas. Usage: workload.py setup|run SYNC-STEP_COUNT.

SYNC is unsynced, which calls Array.append, or synced, which makes each chunk durable before the shape includes it.
"""
import json
import os
import sys
from pathlib import Path

import numpy
import zarr

sync_mode, step_count = sys.argv[2].split("-")
STEP_SHAPE = (1, 360, 720)


def create_values(step: int) -> numpy.ndarray:
    return numpy.random.default_rng(step).random(STEP_SHAPE, dtype="f4")


def sync_paths(*paths: str) -> None:
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)


def append_durably(step: int) -> None:
    metadata = json.loads(Path("tas/zarr.json").read_text())
    metadata["shape"][0] = step + 1
    zarr.Array.from_dict(zarr.open_array("tas").store_path, metadata)[step:] = create_values(step)
    Path("tas/zarr.json.new").write_text(json.dumps(metadata))
    sync_paths(f"tas/c/{step}/0/0", f"tas/c/{step}/0", f"tas/c/{step}", "tas/c", "tas/zarr.json.new")
    os.rename("tas/zarr.json.new", "tas/zarr.json")
    sync_paths("tas")


if sys.argv[1] == "setup":
    zarr.create_array("tas", data=create_values(0), chunks=STEP_SHAPE, compressors=None)
else:
    for step in range(1, int(step_count)):
        if sync_mode == "synced":
            append_durably(step)
        else:
            zarr.open_array("tas").append(create_values(step))
    print("saved")
