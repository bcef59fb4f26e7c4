"""Adapts a traced Python program.

The interpreter imports this module at its start, because its directory is first in PYTHONPATH.
"""
import os
import stat
import sys
from _frozen_importlib_external import FileFinder  # Its public name would load further modules.


def enable_line_buffering() -> None:
    """Makes an MPI rank print each line at once, as on a terminal, although MPICH's launcher gives it a pipe."""
    if "PMI_RANK" in os.environ and sys.stdout is not None and stat.S_ISFIFO(os.fstat(1).st_mode):
        sys.stdout.reconfigure(line_buffering=True)


def report_import_listings() -> None:
    """Marks in the log the listings with which an import searches for a module. The program does not see their names."""
    fill_cache = FileFinder._fill_cache

    def fill_cache_between_reports(finder) -> None:
        os.access("/crashcut-import/enter", os.F_OK)
        try:
            fill_cache(finder)
        finally:
            os.access("/crashcut-import/leave", os.F_OK)

    FileFinder._fill_cache = fill_cache_between_reports


def report_makedirs() -> None:
    """Marks in the log the calls of os.makedirs, which would create each directory that it finds."""
    original_makedirs = os.makedirs

    def makedirs(*arguments, **keywords):
        os.access("/crashcut-makedirs/1", os.F_OK)
        try:
            original_makedirs(*arguments, **keywords)
        finally:
            os.access("/crashcut-makedirs/-1", os.F_OK)

    # pickle finds a function by these names. functools.wraps would load further modules.
    makedirs.__module__, makedirs.__qualname__, makedirs.__doc__ = "os", "makedirs", original_makedirs.__doc__
    makedirs.__wrapped__ = original_makedirs
    os.makedirs = makedirs


def import_shadowed_module() -> None:
    """Imports the installation's own sitecustomize. The interpreter ignores the ImportError if there is none."""
    sys.path.remove(os.path.dirname(__file__))
    del sys.modules[__name__]
    __import__(__name__)


enable_line_buffering()
report_import_listings()
report_makedirs()
import_shadowed_module()
