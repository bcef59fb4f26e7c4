#!/usr/bin/env python3
"""Requires a file named restart.VALUE_COUNT.API, if there is one, to hold the values 1 to VALUE_COUNT."""
import sys
from pathlib import Path

import h5py
import numpy

for path in Path(sys.argv[1], "disk").glob("restart.[0-9]*"):
    _, value_count, api = path.name.split(".")
    try:
        data = h5py.File(path, "r")["state"][...].tobytes() if api == "hdf5" else path.read_bytes()
    except (OSError, KeyError) as error:
        print(f"cannot read the restart file: {error}")
        sys.exit(2)
    if data != numpy.arange(1, int(value_count) + 1, dtype="f8").tobytes():
        print(f"the restart file's {len(data)} bytes are not the values 1 to {value_count}")
        sys.exit(3)
