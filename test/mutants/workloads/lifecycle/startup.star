# A workload without calls evaluates the start of the servers.
def run(io, rank):
    pass
