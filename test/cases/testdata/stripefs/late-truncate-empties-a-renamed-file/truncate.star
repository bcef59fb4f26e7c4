def run(io, rank):
    file = io.open("/work/draft")
    io.read(file, 0, 6)
    print("ready\n" + "." * 1000000)  # It blocks until run.sh has read the pipe.
    io.truncate(file, 0)
