# Two ranks save a first page that changes only in step 4, followed by data that changes in every step.
ranks = 2

def run(io, rank):
    for directory, layout, keep in [("/ranks", "file-per-rank", 2), ("/shared", "shared-file", 1)]:
        for step in range(1, keep + 3):
            data = ("mesh %d.%d" % (rank, step // 4)) * 512 + ("step %d.%d" % (rank, step)) * 600
            io.checkpoint(directory, step, data, layout = layout, keep = keep)
