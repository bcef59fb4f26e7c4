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
    io.write(io.create("/b", stripe_count = 1), 0, "o" * 4096)
def run(io, rank):
    sync_file(io, "/b")
    io.mark("m")
    rename_file(io, "/b", "/a")
def restart(io):
    if not io.exists("/c"):
        truncate_file(io, "/b", 0)
        rename_file(io, "/b", "/c")
        write_data(io, "/a", 0, "x" * 8192)
        copy_file(io, "/a", "/c")
    if not has_value(io, "/c", 0, "o"):
        write_data(io, "/b", 8192, "z" * 4096)
        remove_file(io, "/b")
    if has_value(io, "/c", 0, "q"):
        copy_file(io, "/a", "/b")
        io.fsync_dir("/")
        remove_file(io, "/b")
        write_data(io, "/a", 4096, "z" * 4096)
LEGAL = [('oo', '-', '', False), ('oo', '-', '', True), ('oo', '-', '00', False), ('oo', '-', '00', True), ('oo', '-', 'o0', False), ('oo', '-', 'o0', True), ('oo', '-', 'x0', False), ('oo', '-', 'x0', True), ('oo', '-', 'xx', False), ('oo', '-', 'xx', True), ('xo', '-', '', False), ('xo', '-', '', True), ('xo', '-', '00', False), ('xo', '-', '00', True), ('xo', '-', 'o0', False), ('xo', '-', 'o0', True), ('xo', '-', 'x0', False), ('xo', '-', 'x0', True), ('xo', '-', 'xx', False), ('xx', '-', '', False), ('xx', '-', '', True), ('xx', '-', '-', True), ('xx', '-', '00', False), ('xx', '-', '00', True), ('xx', '-', 'o0', False), ('xx', '-', 'o0', True), ('xx', '-', 'x0', False), ('xx', '-', 'x0', True), ('xx', '-', 'xx', False), ('xx', '-', 'xx', True)]
def describe_file(io, path):
    if not io.exists(path):
        return "-"
    return "".join([str(io.read_file(path, offset, 1)).replace("\x00", "0") for offset in range(0, io.size(path), 4096)])
def check(io):
    if (describe_file(io, "/a"), describe_file(io, "/b"), describe_file(io, "/c"), io.reached("m")) == ('xo', '-', 'xx', True):
        fail("illegal state")
