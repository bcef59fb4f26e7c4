"""All ranks write one restart file, and rank 0 renames it. Usage: workload.py setup|run API-SYNC-VALUE_COUNT.

API is mpiio, hdf5 or posix, and VALUE_COUNT the number of 8-byte values per rank. SYNC is synced or unsynced, or
for posix nobarrier, in which rank 0 only sleeps before the rename.
"""
import os
import sys
import time

import numpy

if sys.argv[1] == "setup":
    sys.exit(0)

from mpi4py import MPI

api, sync_mode, count_text = sys.argv[2].split("-")
value_count, world = int(count_text), MPI.COMM_WORLD
start = world.rank * value_count
values = numpy.arange(start + 1, start + value_count + 1, dtype="f8")
if api == "mpiio":
    file = MPI.File.Open(world, "restart.tmp", MPI.MODE_CREATE | MPI.MODE_WRONLY)
    file.Write_at_all(start * 8, values)
    if sync_mode == "synced":
        file.Sync()
    file.Close()
elif api == "hdf5":
    import h5py

    with h5py.File("restart.tmp", "w", driver="mpio", comm=world) as container:
        dataset = container.create_dataset("state", (world.size * value_count,), dtype="f8")
        with dataset.collective:
            dataset[start : start + value_count] = values
        if sync_mode == "synced":
            container.flush()
else:
    descriptor = os.open("restart.tmp", os.O_CREAT | os.O_WRONLY, 0o644)
    os.pwrite(descriptor, values.tobytes(), start * 8)
    if sync_mode != "unsynced":
        os.fsync(descriptor)
if sync_mode == "nobarrier":
    time.sleep(1)
else:
    world.Barrier()
if world.rank == 0:
    os.rename("restart.tmp", f"restart.{world.size * value_count}.{api}")
