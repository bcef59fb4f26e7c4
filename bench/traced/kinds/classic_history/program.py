import netCDF4

if sys.argv[1:] == ["setup"]:
    write_history("history.nc", "NETCDF3_64BIT_OFFSET", 0)
    sys.exit(0)
with netCDF4.Dataset("history.nc", "a") as dataset:
    for step in range(1, STEP_COUNT + 1):
        append_record(dataset, step)
        dataset.sync()
        if not HAS_BUG:
            sync_paths("history.nc")
        print("saved", step, flush=True)
