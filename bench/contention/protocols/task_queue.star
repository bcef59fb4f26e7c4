# Each rank claims tasks by mkdir, and removes a task once its result is durable. With the bug, it removes the task first.
task_count = 2 * step_count

def setup(io):
    create_directories(io, ["tasks", "claims"])
    for task in range(task_count):
        io.close(io.create("/tasks/%d" % task))

def run(io, rank):
    for task in range(task_count):
        if io.attempt(io.mkdir, "/claims/%d" % task) != None:
            continue
        if not has_bug:
            write_part(io, task, 0)
        io.unlink("/tasks/%d" % task)
        if has_bug:
            write_part(io, task, 0)

def check(io):
    for task in range(task_count):
        if not io.exists("/tasks/%d" % task):
            io.expect("/parts/%d.0" % task, 0, get_part(io, task, 0))
