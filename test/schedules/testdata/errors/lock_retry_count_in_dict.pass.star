ranks = 2
def run(io, rank):
    state = {"count": 0}
    while io.attempt(io.mkdir, "/lock"):
        state["count"] += 1
        if state["count"] > 3:
            raise_timeout("timeout")
    io.rmdir("/lock")
