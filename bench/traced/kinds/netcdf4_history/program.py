import shutil

import netCDF4

if sys.argv[1:] == ["setup"]:
    write_history("history.nc", "NETCDF4", 0, zlib=True, complevel=1)
    sys.exit(0)
for step in range(1, STEP_COUNT + 1):
    path = "history.nc" if HAS_BUG else shutil.copyfile("history.nc", "history.nc.tmp")
    with netCDF4.Dataset(path, "a") as dataset:
        append_record(dataset, step)
    sync_paths(path)
    if not HAS_BUG:
        os.rename(path, "history.nc")
        sync_paths(".")
    print("saved", step, flush=True)
