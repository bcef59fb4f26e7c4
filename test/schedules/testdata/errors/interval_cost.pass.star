ranks = 8
def run(io, rank):
    if rank == 0:
        io.create("/ready")
    else:
        waited, interval = 0, 5
        while waited < 3600:
            if io.exists("/ready"):
                return
            waited += interval
            if waited % 60 == 0:
                print("rank %d has waited %d s" % (rank, waited))
        fail("timeout")
