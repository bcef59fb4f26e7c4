"""Changes history.nc. Usage: workload.py setup|run FORMAT-OPERATION-SIZE.

FORMAT is classic or netcdf4, and SIZE a key of SHAPES. OPERATION is create (a variable), flush (append records, with
nc_sync) or fsync (the same, with an fsync after nc_sync).
"""
import os
import sys

import netCDF4
import numpy

SHAPES = {"tiny": (3, 32, 64), "1mb": (4, 180, 360), "20mb": (20, 360, 720), "100mb": (25, 720, 1440)}
FORMATS = {"classic": "NETCDF3_64BIT_OFFSET", "netcdf4": "NETCDF4"}
file_format, operation, size = sys.argv[2].split("-")
record_count, row_count, column_count = SHAPES[size]


def append_record(dataset: netCDF4.Dataset, step: int) -> None:
    dataset["time"][step] = step + 1
    dataset["tas"][step] = numpy.arange(row_count * column_count).reshape(row_count, column_count) + step + 1


if sys.argv[1] == "setup":
    with netCDF4.Dataset("history.nc", "w", format=FORMATS[file_format]) as dataset:
        for name, length in [("time", None), ("lat", row_count), ("lon", column_count)]:
            dataset.createDimension(name, length)
        dataset.createVariable("time", "f8", ["time"])
        dataset.createVariable("tas", "f4", ["time", "lat", "lon"]).units = "K"
        append_record(dataset, 0)
elif operation == "create":
    with netCDF4.Dataset("history.nc", "a") as dataset:
        dataset.createVariable("area", "f4", ["lat"])[:] = 1
else:
    with netCDF4.Dataset("history.nc", "a") as dataset:
        descriptor = os.open("history.nc", os.O_RDONLY)
        for step in range(1, record_count):
            append_record(dataset, step)
            dataset.sync()
            if operation == "fsync":
                os.fsync(descriptor)
            print("saved")
