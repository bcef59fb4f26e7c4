#!/usr/bin/python3
import os
import sys

path, status = sys.argv[1] + "/disk/field", 0
if os.path.exists(path):
    try:
        import lakemoor_reader
        lakemoor_reader.verify_file(path)
    except ImportError as error:
        print(error)
        sys.exit(2)
sys.exit(status)
