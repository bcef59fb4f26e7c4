# A directory is removed after its last file has moved to one on the same server, or on the other.
def setup(io):
    for name in ["/a", "/b", "/c", "/d", "/e", "/f"]:
        io.mkdir(name)
    for name in ["/a", "/b", "/e"]:
        io.create(name + "/file")

def run(io, rank):
    for source, destination in [("/a", "/c"), ("/b", "/d"), ("/e", "/f")]:
        retry_call(io, io.rename, source + "/file", destination + "/file")
        retry_call(io, io.rmdir, source)
