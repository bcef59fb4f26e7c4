# The checkpoint library in both layouts, with one step kept and with two.
ranks = 2

def run(io, rank):
    for directory, layout, keep in [("/run/ranks", "file-per-rank", 1), ("/run/shared", "shared-file", 2)]:
        for step in range(1, keep + 3):
            io.checkpoint(directory, step, io.pattern("%s/%d/%d" % (directory, step, rank), 5000 + 1000 * rank), layout = layout, keep = keep)
