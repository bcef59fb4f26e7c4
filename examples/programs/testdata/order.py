"""Usage: order.py SCENARIO [ARGUMENT]. The scenarios of order_test.go, which run in the traced directory.

A sleep makes the traced schedule a favorable one without ordering anything.
"""
import os
import pty
import sys
import time
from typing import Callable

DELAY_SECONDS = 0.3


def sync_path(path: str) -> None:
    os.fsync(os.open(path, os.O_RDONLY))


def publish_file(path: str) -> None:
    descriptor = os.open(path + ".tmp", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"x")
    os.fsync(descriptor)
    os.rename(path + ".tmp", path)
    sync_path(os.path.dirname(path) or ".")


def print_line(text: str) -> None:
    os.write(1, text.encode() + b"\n")


def start_process(function: Callable[[], object]) -> int:
    process_id = os.fork()
    if process_id == 0:
        function()
        os._exit(0)
    return process_id


def follow_process(process_id: int, mode: str) -> None:
    if mode == "wait":
        os.waitpid(process_id, 0)
    else:
        time.sleep(DELAY_SECONDS)


def run_names(mode: str) -> None:
    follow_process(start_process(lambda: publish_file("part")), mode)
    publish_file("manifest")


def run_directory_rename(mode: str) -> None:
    os.mkdir("staging")
    follow_process(start_process(lambda: publish_file("staging/part")), mode)
    os.rename("staging", "step")


def run_middle_rank(mode: str) -> None:
    """The second of four ranks writes the manifest, and the third the part. The outer two wait for the third."""
    read_end, write_end = os.pipe()
    start_process(lambda: (os.mkdir("first"), os.read(read_end, 1), os.rmdir("first")))
    time.sleep(DELAY_SECONDS)
    os.mkdir("second")
    writer_id = start_process(lambda: (publish_file("part"), os.write(write_end, b"12")))
    start_process(lambda: (os.read(read_end, 1), os.mkdir("fourth")))
    follow_process(writer_id, mode)
    publish_file("manifest")


def run_shared_log(mode: str) -> None:
    def write_log(offset: int) -> None:
        os.pwrite(os.open("log", os.O_WRONLY | os.O_CREAT), b"x", offset)

    follow_process(start_process(lambda: (publish_file("part"), write_log(0))), mode)
    write_log(1)
    publish_file("manifest")


def run_lines(mode: str) -> None:
    follow_process(start_process(lambda: (publish_file("part"), print_line("written"))), mode)
    print_line("publishing")
    publish_file("manifest")


def run_forwarded_lines(mode: str) -> None:
    follow_process(start_process(lambda: (publish_file("part"), print_line("written"))), mode)
    print_line("complete")


def run_numbered_line() -> None:
    start_process(lambda: (publish_file("part"), print_line("saved")))
    time.sleep(DELAY_SECONDS)
    print_line("saved")


def run_print(position: str) -> None:
    if position == "early":
        print("complete")
    publish_file("part")
    print("complete")


def run_terminal(position: str) -> None:
    pty.spawn([sys.executable, __file__, "print", position])


def run_slow_terminal(position: str) -> None:
    def read_late(descriptor: int) -> bytes:
        time.sleep(3 * DELAY_SECONDS)
        return os.read(descriptor, 1024)

    pty.spawn([sys.executable, __file__, "print", position], read_late)


def run_synchronous_write(mode: str) -> None:
    os.pwrite(os.open("source", os.O_WRONLY), b"N", 0)
    os.pwrite(os.open("source", os.O_WRONLY | os.O_DSYNC), b"N", {"page": 1, "stripe": 8192}.get(mode, 65536))
    if mode == "fsync":
        sync_path("source")
    print_line("overwritten")


globals()["run_" + sys.argv[1]](*sys.argv[2:])
