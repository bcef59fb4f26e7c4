def run(io, rank):
    f = io.create("/t")
    io.write(f, 0, "12 13")
    io.close(f)
    io.rename("/t", "/x")
def describe(a, b):
    return a + " and " + b
def check(io):
    if io.exists("/x"):
        fields = str(io.read_file("/x")).split(" ")
        if fields != ["12", "13"]:
            fail(describe(*fields))
