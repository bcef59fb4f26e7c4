def run(io, rank):
    print(sorted([str(io.read_file(directory + "/log")) for directory in ["/a", "/b"]]))
