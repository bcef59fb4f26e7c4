load("files.starlib", "replace_file")

CASE = "/ocean.ne30"

def setup(io):
    io.mkdir(CASE)
    replace_file(io, CASE + "/clock", "step 0")

def run(io, rank):
    replace_file(io, CASE + "/clock", "step 1")

def check(io):
    if io.read_file(CASE + "/clock") not in (b"step 0", b"step 1"):
        fail("the clock is invalid")
