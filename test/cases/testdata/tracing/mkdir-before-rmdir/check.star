def check(io):
    if io.reached("saved"):
        for name in ["a", "b"]:
            io.expect("/disk/" + name, 0, "new")
