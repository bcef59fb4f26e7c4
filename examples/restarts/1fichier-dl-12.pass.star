# Each rank downloads a file and saves its progress periodically. The restart resumes the download from the saved offset.
# Fix: it first truncates the partial file to that offset.
load("lib/files.star", "read_json", "replace_file")

ranks = 2
file_size = 1000000
chunk_size = 65536
progress_interval = 4 * chunk_size

def download_file(io, path):
    content = io.pattern(path, file_size)
    start = read_json(io, path + ".progress")["offset"] if io.exists(path + ".progress") else 0
    file = io.open(path + ".part") if io.exists(path + ".part") else io.create(path + ".part")
    io.truncate(file, start)
    position = io.size(path + ".part")
    for offset in range(start, file_size, chunk_size):
        io.write(file, position, content[offset:offset + chunk_size])
        position += chunk_size
        end = min(offset + chunk_size, file_size)
        if end % progress_interval == 0:
            io.fsync(file)
            io.fsync_dir("/downloads")
            replace_file(io, path + ".progress", json.encode({"offset": end}))
    io.fsync(file)
    io.close(file)
    io.rename(path + ".part", path)
    io.fsync_dir("/downloads")

def setup(io):
    io.mkdir("/downloads")

def run(io, rank):
    download_file(io, "/downloads/%d" % rank)
    io.unlink("/downloads/%d.progress" % rank)

def restart(io, rank):
    path = "/downloads/%d" % rank
    if not io.exists(path):
        download_file(io, path)
    if io.exists(path + ".progress"):
        io.unlink(path + ".progress")

def check(io):
    for rank in range(ranks):
        path = "/downloads/%d" % rank
        if io.sha256(io.read_file(path)) != io.sha256(io.pattern(path, file_size)):
            fail("%s has an unexpected SHA-256 digest" % path)
