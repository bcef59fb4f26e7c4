ranks = 2
def run(io, rank):
    if rank == 0:
        return io.create("/ready")
    options = {"name": "job", "labels": ["a", "b"]}
    count = 0
    while not io.exists("/ready"):
        count += 1
        print(options["name"] + count)
