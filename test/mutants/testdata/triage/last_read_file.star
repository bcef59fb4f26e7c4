ranks = 1
def setup(io):
    io.mkdir("/run")
    f = io.create("/run/namelist")
    io.write(f, 0, "size=5")
    io.close(f)

def run(io, rank):
    f = io.create("/run/out.tmp")
    io.write(f, 0, "hello")
    io.close(f)
    io.rename("/run/out.tmp", "/run/out")

def check(io):
    if io.exists("/run/out"):
        data = io.read_file("/run/out")
        namelist = io.read_file("/run/namelist")
        if data != b"hello":
            fail("bad output")
