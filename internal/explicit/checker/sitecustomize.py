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


def has_fallback(frame) -> bool:
    """Returns whether the import in frame has a handler for import errors alone, which continues without the module."""
    import ast

    def is_fallback(handler) -> bool:
        names = {getattr(node, "id", None) for node in getattr(handler.type, "elts", [handler.type])}
        last = handler.body[-1]
        return names <= {"ImportError", "ModuleNotFoundError"} and (
            isinstance(last, (ast.Assign, ast.Import, ast.ImportFrom, ast.FunctionDef, ast.ClassDef, ast.Pass))
            or isinstance(last, ast.Return) and isinstance(last.value, (ast.Call, ast.Attribute)))

    try:
        with open(frame.f_code.co_filename, "rb") as source:
            tree = ast.parse(source.read())
    except (OSError, SyntaxError, ValueError):
        return False
    return any(
        node.lineno <= frame.f_lineno < node.handlers[0].lineno and is_fallback(handler)
        for node in ast.walk(tree) if isinstance(node, ast.Try) for handler in node.handlers)


class SearchReporter:
    """The last finder, which sees each module that the checker's own code imports in vain. The checker may catch the error."""

    @staticmethod
    def find_spec(name, path=None, target=None) -> None:
        frame = sys._getframe(1)
        while frame is not None and "importlib" in frame.f_code.co_filename:
            frame = frame.f_back
        if frame is not None and frame.f_globals.get("__name__") == "__main__" and not has_fallback(frame):
            os.access("/crashcut/searched-module/" + name, os.F_OK)


sys.meta_path.append(SearchReporter)
atexit.register(report_missing_module)
# Continue with the installation's own module of this name. The caller ignores the ImportError if there is none.
sys.path.remove(os.path.dirname(__file__))
del sys.modules[__name__]
__import__(__name__)
