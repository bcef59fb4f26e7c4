def setup(io):
    io.write(io.create("/config"), 0, '{"version": 1}')

def run(io, rank):
    open_temporary = lambda: io.create("/config.tmp")
    io.write(open_temporary(), 0, '{"version": 2}')
    io.rename("/config.tmp", "/config")

def check(io):
    json.decode(str(io.read_file("/config")) or "{}")
