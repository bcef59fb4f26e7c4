# One rank overwrites the first sectors of a file and syncs it, step after step. The syncs divide the crash
# states into one subtree per step, and a step that overwrites n sectors has 2^n states with distinct images.
# All steps but one overwrite light_sectors. The file's size never changes, so all images cost about the same.
steps = 32
heavy_step = 20
light_sectors = 14
heavy_sectors = 21
def setup(io):
    file = io.create("/state", stripe_size=4096)
    io.write(file, 0, io.pattern("initial", 21 * 4096))
    io.close(file)
def run(io, rank):
    file = io.open("/state")
    for step in range(steps):
        sectors = heavy_sectors if step == heavy_step else light_sectors
        io.write(file, 0, io.pattern("step%d" % step, sectors * 4096))
        io.fsync(file)
    io.close(file)
