import netCDF4
import xarray

run_directory = Path(sys.argv[1], "run")
name = (run_directory / "rpointer.atm").read_text().strip("\n\0")
if not name.endswith(".nc"):
    exit_with_message(5, f"rpointer.atm has {name!r}, expected a file name")
try:
    dataset = xarray.load_dataset(run_directory / name, engine="netcdf4")
except (OSError, RuntimeError) as error:
    exit_with_message(2, f"cannot read {name}: {type(error).__name__}")
if dataset.attrs["step"] < read_saved_count():
    exit_with_message(3, f"{name} is older than the last saved step")
verify_field(dataset["T"].values, int(dataset.attrs["step"]))
