# The restart writes a tuple of the published parts as JSON, unless a manifest exists.
# bug unsynced_manifest: the manifest is renamed before its data is durable.
ranks = 16

def setup(io):
    io.mkdir("/parts")

def run(io, rank):
    publish_part(io, rank)

def list_parts(io):
    return tuple([name for name in io.list_dir("/parts") if not name.endswith(".tmp")])

def restart(io):
    io.syncfs()
    if not io.exists("/manifest"):
        parts = list_parts(io)
        replace_file(io, "/manifest", json.encode({"count": len(parts), "parts": parts}), not bug)

def check(io):
    manifest = json.decode(read_text(io, "/manifest"))
    if tuple(manifest["parts"]) != list_parts(io):
        fail("the manifest differs from the directory")
