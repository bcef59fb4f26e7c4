import netCDF4

expected_count = 1 + read_saved_count()
try:
    with netCDF4.Dataset(sys.argv[1] + "/run/history.nc") as dataset:
        dataset.set_auto_mask(False)
        if len(dataset["tas"]) < expected_count:
            exit_with_message(3, f"tas has {len(dataset['tas'])} records, expected {expected_count}")
        for step in range(expected_count):
            verify_field(dataset["tas"][step], step)
except (OSError, RuntimeError) as error:
    exit_with_message(2, f"cannot read history.nc: {type(error).__name__}")
