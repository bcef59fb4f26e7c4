# On ext4-journal, two crashes can give a result that the check rejects.
def write_data(io, path, offset, data):
    if io.exists(path):
        io.write(io.open(path), offset, data)
def sync_file(io, path):
    if io.exists(path):
        io.fsync(io.open(path))
def truncate_file(io, path, size):
    if io.exists(path):
        io.truncate(io.open(path), size)
def rename_file(io, old, new):
    if io.exists(old):
        io.rename(old, new)
def remove_file(io, path):
    if io.exists(path):
        io.unlink(path)
def copy_file(io, source, path):
    if io.exists(source):
        write_data(io, path, 0, io.read_file(source))
def has_value(io, path, offset, value):
    return io.exists(path) and str(io.read_file(path, offset, 1)) == value
def setup(io):
    io.write(io.create("/a", stripe_count = 1), 0, "o" * 8192)
    io.write(io.create("/b", stripe_count = 1), 0, "o" * 8192)
    io.write(io.create("/c", stripe_count = 1), 0, "o" * 8192)
def run(io, rank):
    sync_file(io, "/b")
    io.create("/c", stripe_count = 1)
    write_data(io, "/c", 0, "q" * 8192)
    io.mark("m")
    write_data(io, "/a", 4096, "q" * 8192)
    truncate_file(io, "/c", 4096)
    io.create("/a", stripe_count = 1)
def restart(io):
    if (io.exists("/b") and io.size("/b") > 4096):
        truncate_file(io, "/c", 8192)
        copy_file(io, "/a", "/b")
        sync_file(io, "/c")
        remove_file(io, "/a")
    if not has_value(io, "/b", 0, "o"):
        sync_file(io, "/a")
        write_data(io, "/b", 8192, "x" * 4096)
        sync_file(io, "/a")
        remove_file(io, "/c")
LEGAL = [('-', '00x', '-', True), ('-', '0ox', '-', True), ('-', 'oo', '00', False), ('-', 'oo', '00', True), ('-', 'oo', 'o0', True), ('-', 'oo', 'oo', False), ('-', 'oo', 'oo', True), ('-', 'oo', 'q0', False), ('-', 'oo', 'q0', True), ('-', 'oo', 'qq', False), ('-', 'oo', 'qq', True), ('-', 'oo0', '00', True), ('-', 'oo0', 'o0', True), ('-', 'oo0', 'oo', True), ('-', 'oo0', 'q0', True), ('-', 'oo0', 'qq', True), ('-', 'oq', '00', True), ('-', 'oq', 'oo', True), ('-', 'oq', 'q0', True), ('-', 'oq', 'qq', True), ('-', 'oq0', '00', True), ('-', 'oq0', 'o0', True), ('-', 'oq0', 'oo', True), ('-', 'oq0', 'q0', True), ('-', 'oq0', 'qq', True), ('-', 'oqq', '00', True), ('-', 'oqq', 'o0', True), ('-', 'oqq', 'oo', True), ('-', 'oqq', 'q0', True), ('-', 'oqq', 'qq', True)]
def describe_file(io, path):
    if not io.exists(path):
        return "-"
    return "".join([str(io.read_file(path, offset, 1)).replace("\x00", "0") for offset in range(0, io.size(path), 4096)])
def check(io):
    if (describe_file(io, "/a"), describe_file(io, "/b"), describe_file(io, "/c"), io.reached("m")) not in LEGAL:
        fail("illegal state")
