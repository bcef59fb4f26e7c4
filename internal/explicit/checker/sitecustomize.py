"""Reports to the observer that the interpreter ends for lack of a module.

Python searches cached listings, so no system call of a failed import names the module.
"""
import atexit
import os
import sys


def report_missing_module() -> None:
    error = getattr(sys, "last_value", None)
    if isinstance(error, ImportError):
        os.access("/crashcut/missing-module/" + (error.name or "unknown"), os.F_OK)
    elif sys.argv[:1] == ["-m"] and error is None:  # The path of the module replaces "-m" once it is found.
        arguments = getattr(sys, "orig_argv", sys.argv)
        os.access("/crashcut/missing-module/" + arguments[-len(sys.argv)], os.F_OK)


class SearchReporter:
    """The last finder, which sees each module that the checker's own code imports in vain. The checker may catch the error."""

    @staticmethod
    def find_spec(name, path=None, target=None) -> None:
        frame = sys._getframe(1)
        while frame is not None and "importlib" in frame.f_code.co_filename:
            frame = frame.f_back
        if frame is not None and frame.f_globals.get("__name__") == "__main__":
            os.access("/crashcut/searched-module/" + name, os.F_OK)


sys.meta_path.append(SearchReporter)
atexit.register(report_missing_module)
# Continue with the installation's own module of this name. The caller ignores the ImportError if there is none.
sys.path.remove(os.path.dirname(__file__))
del sys.modules[__name__]
__import__(__name__)
