"""Usage: model.py LOG_DIRECTORY_FORMAT. The parent reports success before it waits for its child."""
import os, sys, time
def save_file(name):
    descriptor = os.open("data/" + name, os.O_WRONLY); os.write(descriptor, b"new"); os.fsync(descriptor)
    os.makedirs(sys.argv[1].format(name), exist_ok=True)
if os.fork() == 0:
    save_file("a"); os._exit(0)
time.sleep(2.5)
save_file("b")
print("saved", flush=True)
os.wait()
