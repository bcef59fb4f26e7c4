import netCDF4
import xarray


def format_name(step: int) -> str:
    return f"b1850.cam.r.0001-{step + 1:02d}-01-00000.nc"


def write_restart(step: int) -> None:
    dataset = xarray.Dataset({"T": (("lat", "lon"), compute_field(step))}, attrs={"step": step})
    dataset.to_netcdf(format_name(step), engine="netcdf4")
    sync_paths(format_name(step), ".")
    pointer = Path("rpointer.atm" if HAS_BUG else "rpointer.atm.tmp")
    pointer.write_text(format_name(step) + "\n")
    sync_paths(pointer)
    if not HAS_BUG:
        pointer.rename("rpointer.atm")
        sync_paths(".")


if sys.argv[1:] == ["setup"]:
    write_restart(0)
    sys.exit(0)
for step in range(1, STEP_COUNT + 1):
    write_restart(step)
    print("saved", step, flush=True)
    os.remove(format_name(step - 1))
