#!/usr/bin/env python3
"""Requires the first record, and one more for each line "saved". Later records may have any content."""
import sys
from pathlib import Path
from typing import NoReturn

import netCDF4
import numpy


def exit_with_message(status: int, message: str) -> NoReturn:
    print(message)
    sys.exit(status)


expected_count = 1 + Path(sys.argv[2]).read_text().count("saved")
try:
    dataset = netCDF4.Dataset(sys.argv[1] + "/disk/history.nc")
except OSError as error:
    exit_with_message(2, f"cannot open history.nc: {error.strerror}")
dataset.set_auto_mask(False)
try:
    if len(dataset["tas"]) < expected_count:
        exit_with_message(3, f"tas has {len(dataset['tas'])} records, expected {expected_count}")
    for step in range(expected_count):
        values = dataset["tas"][step].ravel()
        if dataset["time"][step] != step + 1 or not numpy.array_equal(values, numpy.arange(values.size, dtype="f4") + step + 1):
            exit_with_message(4, f"record {step} has wrong values")
except (RuntimeError, OSError) as error:
    exit_with_message(5, f"cannot read a saved record: {error}")
