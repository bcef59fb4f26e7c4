#!/usr/bin/python3
import sys
try:
    import nomodule
except ImportError:
    nomodule = None
valid = []
if nomodule is None:
    print("nomodule is not installed")
else:
    valid.append(nomodule.load(sys.argv[1]))
sys.exit(0 if valid or "saved" not in open(sys.argv[2]).read() else 1)
