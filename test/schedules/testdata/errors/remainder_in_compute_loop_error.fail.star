ranks = 2
def run(io, rank):
    if rank == 0:
        return io.create("/a")
    frames = "abcd" if io.exists("/a") else "abc"
    for index in range(8):
        print(frames[index % 4])
