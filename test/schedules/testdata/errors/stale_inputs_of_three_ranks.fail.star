ranks = 3
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank < 2:
        return [io.create("/input%d" % rank), rank == 0 and io.create("/stop")]
    inputs = []
    for index in range(2):
        inputs.append(io.exists("/input%d" % index))
    if not wait(io, "/stop") and not all(inputs):
        fail("no input")
