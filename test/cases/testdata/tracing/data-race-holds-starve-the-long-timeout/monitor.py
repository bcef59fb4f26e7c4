"""Races 40 appends with lookups, and then ignores the result of a join with a timeout."""
import os
import threading
import time


def monitor_size() -> None:
    for _ in range(40):
        os.path.getsize("data/log")
        time.sleep(0.02)


def save_state() -> None:
    descriptor = os.open("data/f", os.O_WRONLY)
    os.write(descriptor, b"new")
    os.fsync(descriptor)


log = os.open("data/log", os.O_WRONLY)
monitor = threading.Thread(target=monitor_size)
monitor.start()
for _ in range(40):
    os.write(log, b"step\n")
    time.sleep(0.02)
monitor.join()
saver = threading.Thread(target=save_state)
saver.start()
saver.join(timeout=32)
print("saved", flush=True)
