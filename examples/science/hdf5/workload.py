"""Changes one dataset of a file with two groups, as ParaCrash's workloads do.

Usage: workload.py setup|run [parallel-]OPERATION-LENGTH. OPERATION is create, delete, rename or resize, and
a dataset has LENGTH x LENGTH values. A parallel operation runs under mpiexec.
"""
import contextlib
import sys

import h5py
import numpy

*mode, operation, length_text = sys.argv[2].split("-")
length = int(length_text)
values = numpy.arange(1, length * length + 1, dtype="i4").reshape(length, length)


def open_file() -> tuple[h5py.File, slice]:
    """Returns the file, and the rows of values that this process writes."""
    if not mode:
        return h5py.File("data.h5", "r+"), slice(0, length)
    from mpi4py import MPI

    world = MPI.COMM_WORLD
    rows = slice(length * world.rank // world.size, length * (world.rank + 1) // world.size)
    return h5py.File("data.h5", "r+", driver="mpio", comm=world), rows


if sys.argv[1] == "setup":
    with h5py.File("data.h5", "w") as file:
        for name in ["a/first", "a/second", "b/first", "b/second"]:
            # 64 chunks fill one B-tree node, so a resize splits it.
            file.create_dataset(name, data=values, maxshape=(None, None), chunks=(length // 8, length // 8))
else:
    if operation == "delete":
        print("deleting", flush=True)
    file, rows = open_file()
    with file:
        if operation == "create":
            file.create_dataset("b/created", values.shape, "i4")[rows] = values[rows]
        elif operation == "delete":
            del file["b/first"]
        elif operation == "rename":
            file.move("b/first", "a/renamed")
        else:
            dataset = file["b/first"]
            dataset.resize((2 * length, length))
            with dataset.collective if mode else contextlib.nullcontext():
                dataset[length + rows.start : length + rows.stop] = values[rows]
