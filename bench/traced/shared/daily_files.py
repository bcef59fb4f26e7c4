os.mkdir("daily")
for step in range(1, STEP_COUNT + 1):
    write_history(f"daily/day{step:02d}.nc", sys.argv[1], step)
