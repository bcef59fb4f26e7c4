def run(io, rank):
    print(io.read_file("PATH") if io.exists("PATH") else "missing")
