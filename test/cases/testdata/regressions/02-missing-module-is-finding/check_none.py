#!/usr/bin/python3
import os, sys
try:
    import lakemoor_reader
except ImportError:
    lakemoor_reader = None
path = sys.argv[1] + "/disk/field"
if os.path.exists(path):
    if lakemoor_reader is None:
        sys.exit("lakemoor_reader is required")
    lakemoor_reader.File(path)
