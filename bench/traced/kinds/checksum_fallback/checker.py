import zipfile

for path in sorted(Path(sys.argv[1], "run").glob("checkpoint.*.npz"), reverse=True):
    try:
        with numpy.load(path) as checkpoint:
            step = int(checkpoint["step"])
            state = checkpoint["state"]
    except Exception:  # A torn archive raises many types of errors.
        continue
    if step < read_saved_count():
        exit_with_message(3, f"the newest intact checkpoint has step {step}")
    verify_field(state, step)
    sys.exit(0)
exit_with_message(2, "no checkpoint is intact")
