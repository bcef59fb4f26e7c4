run_directory = Path(sys.argv[1], "run")
saved_count = read_saved_count()
step = int((run_directory / "coupler.res").read_text()) if (run_directory / "coupler.res").exists() else 0
if step < saved_count:
    exit_with_message(3, f"coupler.res has step {step}, expected at least {saved_count}")
if step > 0:
    try:
        tiles = [numpy.load(run_directory / f"RESTART/ocean.{step:04d}.tile{rank}.npy") for rank in range(RANK_COUNT)]
    except (OSError, ValueError, EOFError) as error:
        exit_with_message(2, f"cannot read a tile of step {step}: {type(error).__name__}")
    verify_field(numpy.concatenate(tiles), step)
