import xarray
import zarr

expected_count = 1 + read_saved_count()
try:
    values = xarray.open_zarr(sys.argv[1] + "/run/tas.zarr", consolidated=True, zarr_format=2, chunks=None)["tas"].values
except (OSError, ValueError, KeyError, RuntimeError) as error:
    exit_with_message(2, f"cannot read tas.zarr: {type(error).__name__}")
if len(values) < expected_count:
    exit_with_message(3, f"tas has {len(values)} steps, expected {expected_count}")
for step, step_values in enumerate(values):
    verify_field(step_values, step)
