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
    """Returns whether the import in frame has a handler that ends by binding an imported name to a substitute, or if only optional code uses it."""
    import ast

    def list_bound_names(statement) -> list:
        if isinstance(statement, (ast.Import, ast.ImportFrom)):
            return [alias.asname or alias.name for alias in statement.names]
        if isinstance(statement, ast.Assign) and isinstance(statement.value, (ast.Name, ast.Attribute, ast.Lambda)):
            return [getattr(target, "id", "") for target in statement.targets]
        return [statement.name] if isinstance(statement, (ast.FunctionDef, ast.ClassDef)) else []

    def is_optional(statement) -> bool:
        """Returns whether statement is a call that does not exit, or wraps a variable, as "files = tqdm(files)" does."""
        used_names = {getattr(node, "id", getattr(node, "attr", "")) for node in ast.walk(getattr(statement, "value", None) or statement)}
        if isinstance(statement, ast.Assign):
            return isinstance(statement.value, ast.Call) and getattr(statement.targets[0], "id", None) in used_names
        return isinstance(statement, ast.Expr) and not used_names & {"exit", "_exit", "quit"}

    def needs_names(node, names) -> bool:
        """Returns whether node uses one of names outside an "if NAME:" or "if NAME is not None:" without an else."""
        if isinstance(node, ast.If) and not node.orelse and all(map(is_optional, node.body)):
            is_comparison = isinstance(node.test, ast.Compare) and isinstance(node.test.ops[0], ast.IsNot)
            if getattr(node.test.left if is_comparison else node.test, "id", None) in names:
                return False
        if isinstance(node, ast.Name):
            return node.id in names and isinstance(node.ctx, ast.Load)
        return any(needs_names(child, names) for child in ast.iter_child_nodes(node))

    def is_fallback(node, handler) -> bool:
        imports = [statement for statement in node.body if isinstance(statement, (ast.Import, ast.ImportFrom))]
        names = {name for statement in imports for name in list_bound_names(statement)}
        if names.intersection(list_bound_names(handler.body[-1])):
            return True
        for statement in handler.body:
            if isinstance(statement, ast.Assign) and repr(getattr(statement.value, "value", "")) in ("None", "False"):
                names.update(getattr(target, "id", "*") for target in statement.targets)
            else:
                return False
        return bool(imports) and "*" not in names and not needs_names(tree, {name.partition(".")[0] for name in names})

    try:
        with open(frame.f_code.co_filename, "rb") as source:
            tree = ast.parse(source.read())
    except (OSError, SyntaxError, ValueError):
        return False
    return any(
        node.lineno <= frame.f_lineno < node.handlers[0].lineno and is_fallback(node, handler)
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


def report_field_use(name: str, path: str) -> None:
    """Makes each use of the field name of a status look up path. Installed libraries mostly pass the fields on, so they are exempt."""
    field = getattr(os.stat_result, name)

    def get_field(status):
        frame = sys._getframe(1)
        if frame.f_globals.get("__name__") == "genericpath":
            frame = frame.f_back or frame
        if not frame.f_code.co_filename.startswith("<frozen") and "/python3" not in frame.f_code.co_filename:
            os.access(path, os.F_OK)
        return field.__get__(status)

    setattr(os.stat_result, name, property(get_field))


if sys.version_info >= (3, 8):  # The type is immutable in earlier versions.
    report_field_use("st_blocks", "/crashcut/used-blocks")
    for time_name in "st_atime", "st_mtime", "st_ctime", "st_atime_ns", "st_mtime_ns", "st_ctime_ns":
        report_field_use(time_name, "/crashcut/used-times")
sys.meta_path.append(SearchReporter)
atexit.register(report_missing_module)
# Continue with the installation's own module of this name. The caller ignores the ImportError if there is none.
sys.path.remove(os.path.dirname(__file__))
del sys.modules[__name__]
__import__(__name__)
