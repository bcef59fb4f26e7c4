def run(io, rank):
    if not io.exists("/directory/file"):
        fail("/directory/file is missing")
