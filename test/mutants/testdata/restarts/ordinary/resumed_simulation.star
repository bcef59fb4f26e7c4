# The restart resumes after the newest checkpoint. Each step removes the checkpoint that is two steps older.
# bug unsynced_resume: the restart does not sync its checkpoints.
ranks = 1
step_count = 16

def save_steps(io, first_step, sync):
    for step in range(first_step, step_count):
        replace_file(io, "/run/step%d" % step, io.pattern(str(step), 20000), sync)
        io.attempt(io.unlink, "/run/step%d" % (step - 2))

def setup(io):
    io.mkdir("/run")

def run(io, rank):
    save_steps(io, 0, True)

def restart(io):
    newest = max([-1] + [int(name[4:]) for name in io.list_dir("/run") if not name.endswith(".tmp")])
    if newest >= 0 and not io.holds("/run/step%d" % newest, 0, io.pattern(str(newest), 20000)):
        fail("step %d is damaged" % newest)
    save_steps(io, newest + 1, not bug)

def check(io):
    io.expect("/run/step%d" % (step_count - 1), 0, io.pattern(str(step_count - 1), 20000))
