#!/usr/bin/env python3
"""Requires state.zarr to be intact if it exists, or after the printed line "saved"."""
import os
import sys

import numpy
import numpy.random
import zarr

path = sys.argv[1] + "/disk/state.zarr"
if os.path.exists(path) or "saved" in open(sys.argv[2]).read():
    try:
        array = zarr.open_array(path, mode="r")
        for step in range(array.shape[0]):
            if not numpy.array_equal(array[step], numpy.random.default_rng(step).random(array.shape[1:], dtype="f4")):
                print(f"step {step} has wrong values")
                sys.exit(3)
    except (OSError, ValueError) as error:
        print(f"cannot read state.zarr: {error}")
        sys.exit(2)
