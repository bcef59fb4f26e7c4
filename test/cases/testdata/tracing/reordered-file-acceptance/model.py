import os, sys
for name in sys.argv[1:]:
    descriptor = os.open("data/" + name, os.O_WRONLY)
    os.write(descriptor, b"new")
os.fsync(descriptor)
print("saved")
