"""Adapts a traced Python program.

The interpreter imports this module at its start, because its directory is first in PYTHONPATH.
"""
import os
import stat
import sys


def enable_line_buffering() -> None:
    """Makes an MPI rank print each line at once, as on a terminal, although MPICH's launcher gives it a pipe."""
    if "PMI_RANK" in os.environ and sys.stdout is not None and stat.S_ISFIFO(os.fstat(1).st_mode):
        sys.stdout.reconfigure(line_buffering=True)


def import_shadowed_module() -> None:
    """Imports the installation's own sitecustomize. The interpreter ignores the ImportError if there is none."""
    sys.path.remove(os.path.dirname(__file__))
    del sys.modules[__name__]
    __import__(__name__)


enable_line_buffering()
import_shadowed_module()
