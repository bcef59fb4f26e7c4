def check(io):
    if io.reached("saved"):
        for n in io.list_dir("/disk"):
            io.expect("/disk/"+n,0,"new")
