import h5py
from mpi4py import MPI

world = MPI.COMM_WORLD
rows = slice(world.rank * ROW_COUNT // RANK_COUNT, (world.rank + 1) * ROW_COUNT // RANK_COUNT)
for step in range(1, STEP_COUNT + 1):
    temporary_path = f"ice.{step}.partial"
    with h5py.File(temporary_path, "w", driver="mpio", comm=world) as file:
        file.attrs["step"] = step
        dataset = file.create_dataset("temperature", (ROW_COUNT, COLUMN_COUNT), dtype="f4")
        with dataset.collective:
            dataset[rows] = compute_field(step)[rows]
    world.Barrier()
    if not HAS_BUG:
        sync_paths(temporary_path)
    world.Barrier()
    if world.rank == 0:
        os.rename(temporary_path, "ice.h5")
        sync_paths(".")
        print("saved", step, flush=True)
    world.Barrier()
