ranks = 2
def run(io, rank):
    for step in range(1, 4):
        io.checkpoint("/ck", step, io.pattern("%d-%d" % (step, rank), 9000))
