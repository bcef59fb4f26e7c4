def run(io, rank):
    io.exists("PATH")
    print("ready\n" + "." * 1000000)  # It blocks until run.sh has read the pipe.
    io.unlink("PATH")
