import h5py

path = Path(sys.argv[1], "run", "ice.h5")
saved_count = read_saved_count()
if saved_count == 0 and not path.exists():
    sys.exit(0)
try:
    with h5py.File(path) as file:
        step = int(file.attrs["step"])
        values = file["temperature"][...]
except (OSError, KeyError, RuntimeError) as error:
    exit_with_message(2, f"cannot read ice.h5: {type(error).__name__}")
if step < saved_count:
    exit_with_message(3, f"ice.h5 has step {step}, expected at least {saved_count}")
verify_field(values, step)
