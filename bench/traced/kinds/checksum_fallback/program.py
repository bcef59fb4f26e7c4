if sys.argv[1:] == ["setup"]:
    numpy.savez("checkpoint.0000.npz", step=0, state=compute_field(0))
    sys.exit(0)
for step in range(1, STEP_COUNT + 1):
    numpy.savez(f"checkpoint.{step:04d}.npz", step=step, state=compute_field(step))
    if HAS_BUG:
        os.remove(f"checkpoint.{step - 1:04d}.npz")
    sync_paths(f"checkpoint.{step:04d}.npz", ".")
    if not HAS_BUG:
        os.remove(f"checkpoint.{step - 1:04d}.npz")
    print("saved", step, flush=True)
