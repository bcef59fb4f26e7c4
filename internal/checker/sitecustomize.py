"""Reports to the observer that the interpreter ends for lack of a module.

Python searches cached listings, so no system call of a failed import names the module.
"""
import atexit
import os
import sys

CHECKER_DIRECTORY = os.path.dirname(os.path.dirname(__file__))

FIRST_IMAGE_INODE_NUMBER = 1 << 52


def searches_image() -> bool:
    """Returns whether an import can find files of the image or of a copy, which a crash can have damaged."""
    scratch_directory = os.path.dirname(CHECKER_DIRECTORY)
    for entry in sys.path:
        directory = os.path.abspath(str(entry))
        if directory == CHECKER_DIRECTORY + "/work" and not entry:  # "python -c" always searches its working directory.
            continue
        if directory != CHECKER_DIRECTORY and directory.startswith((scratch_directory + "/", "/tmp/.crashcut/")):
            return True
    return False


def report_missing_module() -> None:
    error = getattr(sys, "last_value", None)
    if isinstance(error, ImportError):
        prefix = "/crashcut/lost-module/" if searches_image() else "/crashcut/missing-module/"
        os.access(prefix + (error.name or "unknown"), os.F_OK)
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
            os.access(("/crashcut/searched-lost-module/" if searches_image() else "/crashcut/searched-module/") + name, os.F_OK)


class EmptyFinder:
    """Replaces the finder of the checker's directory, whose listing has the names of the user's files, but no modules."""

    @staticmethod
    def find_spec(name, target=None) -> None:
        return None

    @staticmethod
    def iter_modules(prefix: str = ""):
        import importlib.machinery
        import pkgutil

        return pkgutil.iter_importer_modules(importlib.machinery.FileFinder(CHECKER_DIRECTORY), prefix)


def report_load(status) -> None:
    """Reports that the program receives a time or the inode number of status, if that belongs to a file of the image."""
    if tuple.__getitem__(status, 1) >= FIRST_IMAGE_INODE_NUMBER:
        os.access("/crashcut/loaded-times", os.F_OK)


def report_field_use(name: str, path: str) -> None:
    """Makes each use of the field name of a status look up path. Installed libraries only pass times on, so those are exempt."""
    field = getattr(os.stat_result, name)

    def get_field(status):
        frame = sys._getframe(1)
        if frame.f_globals.get("__name__") == "genericpath":
            frame = frame.f_back or frame
        if name == "st_blocks" or not frame.f_code.co_filename.startswith("<frozen") and "/python3" not in frame.f_code.co_filename:
            os.access(path, os.F_OK)
        if name != "st_blocks":
            report_load(status)
        return field.__get__(status)

    setattr(os.stat_result, name, property(get_field))


def wrap_with_load_report(function):
    def call_function(status, *arguments):
        report_load(status)
        return function(status, *arguments)

    return call_function


if sys.version_info >= (3, 8):  # The type is immutable in earlier versions.
    os.access("/crashcut/field-reports", os.F_OK)
    report_field_use("st_blocks", "/crashcut/used-blocks")
    for time_name in "st_atime", "st_mtime", "st_ctime", "st_atime_ns", "st_mtime_ns", "st_ctime_ns":
        report_field_use(time_name, "/crashcut/used-times")
    os.stat_result.st_ino = property(wrap_with_load_report(os.stat_result.st_ino.__get__))
    for method_name in "__getitem__", "__iter__", "__lt__", "__gt__", "__le__", "__ge__", "__repr__", "__reduce__":
        setattr(os.stat_result, method_name, wrap_with_load_report(getattr(os.stat_result, method_name)))
sys.path_importer_cache[CHECKER_DIRECTORY] = sys.path_importer_cache[os.path.realpath(CHECKER_DIRECTORY)] = EmptyFinder()
sys.meta_path.append(SearchReporter)
atexit.register(report_missing_module)
# Continue with the installation's own module of this name. The caller ignores the ImportError if there is none.
sys.path.remove(os.path.dirname(__file__))
del sys.modules[__name__]
__import__(__name__)
