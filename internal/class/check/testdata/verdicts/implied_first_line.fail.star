# The condition of the task implies that the first line is present, so the loop's exit before it is infeasible.
LINE = "x" * 5000 + "\n"

def setup(io):
    io.create("/log", stripe_count = 1)

def run(io, rank):
    file = io.open("/log")
    io.write(file, 1, LINE)
    io.fsync(file)
    io.mark("synced")
    io.write(file, 0, LINE * 3)
    io.mark("end")

def check_lines(io, path):
    for line in str(io.read_file(path)).split("\n")[:-1]:
        if "\x00" in line:
            fail("a line has a hole")

def check(io):
    if io.reached("synced"):
        io.for_each(["/log"], check_lines)
