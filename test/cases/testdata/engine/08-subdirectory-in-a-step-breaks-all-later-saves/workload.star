def run(io, rank):
    io.checkpoint("/run", 1, "state")
    io.mkdir("/run/step-1.checkpoint/diagnostics")
    for step in range(2, 6):
        print(step, io.attempt(io.checkpoint, "/run", step, "state"))
    print(io.list_dir("/run"))
