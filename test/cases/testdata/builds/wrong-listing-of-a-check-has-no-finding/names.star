def run(io, rank):
    for index in range(70):
        io.close(io.create("/item.%d" % (100 + index)))

def check(io):
    if io.exists("/item.169") and "item.169" not in io.list_dir("/"):
        fail("the listing lacks an existing name")
