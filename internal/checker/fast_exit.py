# Runs the script beside this one as __main__, and exits before the interpreter frees its objects.
# In a forked process, freeing them copies nearly every page, which takes longer than most checks.
# The script shares this module's globals, so all state is local to the function.
def run_script() -> None:
    import atexit
    import os
    import sys
    from builtins import Exception, SystemExit, int, isinstance, type

    namespace = globals()
    del namespace["run_script"]
    status = None  # type: int | None

    def exit_early() -> None:
        if status is not None:
            sys.stdout.flush()
            sys.stderr.flush()
            os._exit(status)

    # Handlers run in reverse order of registration, so this one follows the script's own.
    atexit.register(exit_early)
    source_path = namespace["__file__"] = sys.argv[0] = __file__ + "-source"
    try:
        with open(source_path, "rb") as source:
            code = compile(source.read(), source_path, "exec")
        exec(code, namespace)
        status = 0
    except SystemExit as request:
        status = request.code & 0xFF if isinstance(request.code, int) else int(request.code is not None)
        raise
    except Exception as error:
        # The interpreter would print the frames of this file, which the script lacks when it runs directly.
        sys.last_value = error.with_traceback(error.__traceback__.tb_next)
        sys.excepthook(type(error), error, error.__traceback__)
        if not isinstance(error, ImportError):  # sitecustomize.py reports that at exit.
            status = 1
        raise SystemExit(1) from None


run_script()
