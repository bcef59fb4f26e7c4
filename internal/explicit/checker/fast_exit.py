"""Runs the script beside this one as __main__, and exits before the interpreter frees its objects.

In a forked process, freeing them copies nearly every page, which takes longer than most checks.
"""
import atexit as _atexit
import os as _os
import sys as _sys

_status = 1  # type: int
# Handlers run in reverse order of registration, so these follow the script's own.
_atexit.register(lambda: _os._exit(_status))
_atexit.register(lambda: _sys.stdout.flush() or _sys.stderr.flush())
__file__ = _sys.argv[0] = __file__ + "-source"
with open(__file__, "rb") as _source:
    _code = compile(_source.read(), __file__, "exec")
try:
    exec(_code)
    _status = 0
except SystemExit as _exit:
    _status = _exit.code if isinstance(_exit.code, int) else int(_exit.code is not None)
    raise
