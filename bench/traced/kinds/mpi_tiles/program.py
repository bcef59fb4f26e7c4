from mpi4py import MPI

world = MPI.COMM_WORLD
for step in range(1, STEP_COUNT + 1):
    tile = numpy.split(compute_field(step), RANK_COUNT)[world.rank]
    path = f"RESTART/ocean.{step:04d}.tile{world.rank}.npy"
    numpy.save(path, tile)
    sync_paths(path, "RESTART")
    if not HAS_BUG:
        world.Barrier()
    if world.rank == 0:
        Path("coupler.res.tmp").write_text(f"{step}\n")
        sync_paths("coupler.res.tmp")
        os.rename("coupler.res.tmp", "coupler.res")
        sync_paths(".")
        print("saved", step, flush=True)
    world.allreduce(float(tile.mean()))
