"""Adapts a traced Python program.

The interpreter imports this module at its start, because its directory is first in PYTHONPATH.
"""
import os
import stat
import sys
import types

# The tracer reads the stack of a thread as a ring of frames, which the depth follows. A frame is a line number, and then
# the names of the file and of the function, each terminated by NUL.
FRAME_COUNT = 32
FRAME_SIZE = 256
WORD_SIZE = 8
NAME_SIZE = FRAME_SIZE - WORD_SIZE

STANDARD_DIRECTORY = os.path.dirname(os.__file__)


def enable_line_buffering() -> None:
    """Makes an MPI rank print each line at once, as on a terminal, although MPICH's launcher gives it a pipe."""
    if "PMI_RANK" in os.environ and sys.stdout is not None and stat.S_ISFIFO(os.fstat(1).st_mode):
        sys.stdout.reconfigure(line_buffering=True)


def is_program_frame(frame: types.FrameType) -> bool:
    """Returns whether frame is in the program's own code, and not in the standard library or an installed package."""
    path = frame.f_code.co_filename
    if path.startswith("<"):
        return frame.f_globals.get("__name__") == "__main__"
    return not (path.startswith(STANDARD_DIRECTORY) or "/site-packages/" in path or "/dist-packages/" in path or path == __file__)


def publish_thread_stack() -> types.FunctionType:
    """Makes the calling thread maintain its stack for the tracer, and returns its trace function."""
    import array

    storage = array.array("q", bytes(FRAME_COUNT * FRAME_SIZE + WORD_SIZE))
    stack_storages.append(storage)
    content = memoryview(storage).cast("B")
    frames = []

    def store_frame(depth: int) -> None:
        frame = frames[depth]
        offset = depth % FRAME_COUNT * FRAME_SIZE
        names = (frame.f_code.co_filename.rpartition("/")[2] + "\0" + frame.f_code.co_name).encode(errors="replace")
        storage[offset // WORD_SIZE] = frame.f_lineno or 0
        content[offset + WORD_SIZE:offset + FRAME_SIZE] = names[:NAME_SIZE].ljust(NAME_SIZE, b"\0")

    def trace_program_frame(frame: types.FrameType, event: str, _argument: object) -> types.FunctionType:
        if event == "line":
            storage[(len(frames) - 1) % FRAME_COUNT * FRAME_SIZE // WORD_SIZE] = frame.f_lineno or 0
        elif event == "return" and frames:
            frames.pop()
            storage[-1] = len(frames)
            if len(frames) >= FRAME_COUNT:
                store_frame(len(frames) - FRAME_COUNT)
        return trace_program_frame

    def trace_call(frame: types.FrameType, _event: str, _argument: object) -> "types.FunctionType | None":
        path = frame.f_code.co_filename
        if path not in is_program_path or path.startswith("<"):
            is_program_path[path] = is_program_frame(frame)
        if not is_program_path[path]:
            return None
        frames.append(frame)
        store_frame(len(frames) - 1)
        storage[-1] = len(frames)
        return trace_program_frame

    try:
        os.rmdir(f"/crashcut/python-stack/{storage.buffer_info()[0]}")
    except OSError:
        pass  # Only the tracer has to see the call.
    sys.settrace(trace_call)
    return trace_call


def publish_stacks() -> None:
    """Lets the tracer name the source line of each call of each thread."""
    import threading

    threading.settrace(lambda frame, event, argument: publish_thread_stack()(frame, event, argument))
    publish_thread_stack()


def import_shadowed_module() -> None:
    """Imports the installation's own sitecustomize. The interpreter ignores the ImportError if there is none."""
    sys.path.remove(os.path.dirname(__file__))
    del sys.modules[__name__]
    __import__(__name__)


# stack_storages keeps the memory that the tracer reads, even if the program replaces the trace function.
stack_storages = []
is_program_path = {}

enable_line_buffering()
if "CRASHCUT_PYTHON_STACKS" in os.environ:
    publish_stacks()
import_shadowed_module()
