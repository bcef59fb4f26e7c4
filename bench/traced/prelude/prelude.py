import os
import sys
from pathlib import Path
from typing import NoReturn

import numpy


def compute_field(step: int) -> numpy.ndarray:
    """Returns a temperature field in kelvin: a zonal mean, a travelling wave and noise."""
    latitude = numpy.linspace(-1.57, 1.57, ROW_COUNT, dtype="f4")[:, None]
    longitude = numpy.linspace(0, 6.28, COLUMN_COUNT, dtype="f4")[None, :]
    noise = numpy.random.default_rng([SEED, step]).standard_normal((ROW_COUNT, COLUMN_COUNT), dtype="f4")
    return (250 + 50 * numpy.cos(latitude) + 5 * numpy.sin(4 * longitude + step) + noise).astype("f4")


def sync_paths(*paths: str | Path) -> None:
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)


def write_history(path: str, file_format: str, step: int, **variable_options: object) -> None:
    """Creates a netCDF file with the record of step."""
    import netCDF4

    with netCDF4.Dataset(path, "w", format=file_format) as dataset:
        dataset.Conventions = "CF-1.8"
        for name, length in [("time", None), ("lat", ROW_COUNT), ("lon", COLUMN_COUNT)]:
            dataset.createDimension(name, length)
        dataset.createVariable("time", "f8", ["time"]).units = "days since 1850-01-01"
        dataset.createVariable("tas", "f4", ["time", "lat", "lon"], **variable_options).units = "K"
        append_record(dataset, step)


def append_record(dataset: "netCDF4.Dataset", step: int) -> None:
    index = len(dataset.dimensions["time"])
    dataset["time"][index] = step
    dataset["tas"][index] = compute_field(step)


def exit_with_message(status: int, message: str) -> NoReturn:
    print(message)
    sys.exit(status)


def verify_field(values: numpy.ndarray, step: int) -> None:
    if not numpy.array_equal(values, compute_field(step)):
        exit_with_message(4, f"the field of step {step} has wrong values")


def read_saved_count() -> int:
    """Returns the number of lines "saved" that were printed before the crash."""
    return Path(sys.argv[2]).read_text().count("saved")

