#!/bin/bash
# A correct program appends to a classic netCDF file. The checker uses only the reported records, but the library reads the first 4 MiB.
# The trace stores the declaration.
# requires: ncdump
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir "$work_directory/run" && cd "$work_directory/run" || exit 2
PATH=$(dirname "$(command -v ncdump)"):$PATH
cat >../program.py <<'END'
import os
import sys

import netCDF4
import numpy

step = int(sys.argv[1])
with netCDF4.Dataset("history.nc", "a" if step else "w", format="NETCDF3_64BIT_OFFSET") as dataset:
    if step == 0:
        dataset.createDimension("time", None)
        dataset.createDimension("cell", 25_000)
        dataset.createVariable("tas", "f4", ["time", "cell"])
    dataset["tas"][step] = numpy.arange(25_000) + step
    dataset.sync()
    os.fsync(os.open("history.nc", os.O_RDONLY))
    print("saved", flush=True)
END
cat >../checker.py <<'END'
#!/usr/bin/env python3
import os
import sys

import netCDF4
import numpy

variable = netCDF4.Dataset(sys.argv[1] + "/run/history.nc")["tas"]
for step in range(1 + open(sys.argv[2]).read().count("saved")):
    if not numpy.array_equal(variable[step], numpy.arange(25_000) + step):
        sys.exit(4)
END
chmod +x ../checker.py && python3 ../program.py 0 >/dev/null || exit 2
crashcut trace --reruns 0 --append-only history.nc --stripefs run=. --checker ../checker.py --output ../job.trace -- python3 ../program.py 1 || exit 2
crashcut check ../job.trace >../output || exit 1
grep -F -- "--append-only 'history.nc'" ../output
