# Insertions: 3. The file and both new directories must be durable, and the parameter is not named io.
def save(fs, path, data):
    handle = fs.create(path)
    fs.write(handle,
             0, data)  # never closed

def run(fs, rank):
    for step in range(2):
        directory = "/step%d" % step
        fs.mkdir(directory)
        fs.mkdir(directory + "/ocean")
        save(fs, directory + "/ocean/state", "new")
        fs.mark("saved%d" % step)

def check(io):
    for step in range(2):
        if io.reached("saved%d" % step):
            io.expect("/step%d/ocean/state" % step, 0, "new")
