# Runs the script beside this one as __main__, and exits before the interpreter frees its objects.
# In a forked process, freeing them copies nearly every page, which takes longer than most checks.
# The script shares this module's globals, so all state is local to the function.
def run_script() -> None:
    import atexit
    import os
    import sys
    from builtins import Exception, SystemExit, int, isinstance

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
    with open(source_path, "rb") as source:
        code = compile(source.read(), source_path, "exec")
    try:
        exec(code, namespace)
        status = 0
    except SystemExit as request:
        status = request.code & 0xFF if isinstance(request.code, int) else int(request.code is not None)
        raise
    except Exception as error:
        # A hook of the script may choose another status, and sitecustomize.py reports an ImportError at exit.
        if sys.excepthook is sys.__excepthook__ and not isinstance(error, ImportError):
            status = 1
        raise


run_script()
