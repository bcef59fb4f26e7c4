ranks = 2
def run(io, rank):
    if rank == 0:
        def count_mismatches(left, count):
            if left == 0:
                return count
            return count_mismatches(left - 1, count + int(io.exists("/index") and not io.exists("/data")))
        count_mismatches(3, 0) > 1 and fail("ahead")
    else:
        io.create("/index")
        io.create("/data")
