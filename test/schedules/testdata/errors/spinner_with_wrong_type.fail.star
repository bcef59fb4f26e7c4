ranks = 2
FRAMES = ["|", "/", None]
def run(io, rank):
    if rank == 0:
        return io.create("/ready")
    count = 0
    while not io.exists("/ready"):
        count += 1
        print("waiting " + FRAMES[count % 3])
