"""Usage: model.py keep|rmdir. The second of two processes to finish gets EEXIST, and reports success."""
import os, sys
child_id = os.fork()
descriptor = os.open("data/a" if child_id else "data/b", os.O_WRONLY); os.write(descriptor, b"new"); os.fsync(descriptor)
try:
    os.mkdir("first")
except FileExistsError:
    if sys.argv[1] == "rmdir": os.rmdir("first")
    print("saved", flush=True)
if child_id: os.wait()
