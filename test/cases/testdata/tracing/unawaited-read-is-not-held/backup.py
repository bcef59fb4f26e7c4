"""Usage: backup.py SCENARIO NETWORK_NAMESPACE. The main thread overwrites a record without a wait for the thread that reads it."""
import concurrent.futures
import mmap
import os
import sys
import tempfile
import threading
import time

scenario = sys.argv[1]
path = "data/f"
if scenario == "random":
    temporary, path = tempfile.mkstemp(dir="data")
    os.write(temporary, b"HEADold")
    os.fsync(temporary)
descriptor = os.open(path, os.O_RDWR)
has_started = threading.Event()
results: list[bytes] = []


def read_record() -> None:
    if scenario == "middle":
        os.read(descriptor, 4)
    has_started.set()
    if scenario == "middle":
        results.append(b"".join(iter(lambda: os.read(descriptor, 4096), b"")))
    elif scenario == "lseek":
        results.append(b"old" if os.lseek(descriptor, 0, os.SEEK_END) == 7 else b"bad")
    elif scenario in ("fstat", "poll"):
        results.append(b"old" if os.stat(descriptor if scenario == "fstat" else path).st_size == 7 else b"bad")
    elif scenario == "mmap":
        results.append(mmap.mmap(descriptor, 7, prot=mmap.PROT_READ)[4:])
    elif scenario == "link":
        results.append(os.pread(os.open("data/link", os.O_RDONLY), 99, 4))
    else:
        results.append(os.pread(descriptor, 99, 4))


def overwrite_record() -> None:
    os.pwrite(descriptor, b"newer" if scenario in ("lseek", "fstat", "poll") else b"new", 4)


if scenario == "poll":
    for _ in range(3 if os.readlink("/proc/self/ns/net") == sys.argv[2] else 9):
        os.stat(path)
pool = concurrent.futures.ThreadPoolExecutor(2)
pool.submit(int).result()
time.sleep(0.05)
reading = pool.submit(read_record)
has_started.wait()
# These calls stop in the tracer, so load lengthens the delay as much as it slows the reader.
for _ in range(40):
    time.sleep(0.01)
    os.close(os.open(os.devnull, os.O_WRONLY))
if scenario == "pool":
    pool.submit(overwrite_record).result()
else:
    overwrite_record()
reading.result()
backup = os.open("data/backup", os.O_WRONLY)
os.write(backup, results[0])
os.fsync(backup)
print("saved")
