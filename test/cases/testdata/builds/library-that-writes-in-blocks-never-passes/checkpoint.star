def run(io, rank):
    for step in (1, 2):
        io.checkpoint("/run", step, io.pattern(str(step), 70000))
