"""Runs unchanged crashcut nodes as separate processes on the loopback interface."""
import atexit, json, os, random, shutil, signal, socket, subprocess, sys, tempfile, time, traceback

sys.set_int_max_str_digits(0)
CASE_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
WORK_DIRECTORY, processes, used_ports = tempfile.mkdtemp(), [], set()
os.chdir(WORK_DIRECTORY)
os.environ.update(TMPDIR=WORK_DIRECTORY, NO_COLOR="1")


def exit_with_status(status, message=""):
    print(message, flush=True)
    for process in processes:
        if process.poll() is None:
            process.kill()
            process.wait()
    shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    os._exit(status)


sys.excepthook = lambda *error: exit_with_status(2, "SET-UP FAILED: " + "".join(traceback.format_exception(*error)))
signal.signal(signal.SIGTERM, lambda *_: exit_with_status(2, "terminated"))


def wait_until(predicate, timeout=60):
    deadline = time.time() + timeout
    while not (result := predicate()) and time.time() < deadline:
        time.sleep(0.1)
    return result


def allocate_address():
    while True:
        port = random.randrange(23200, 23900)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in used_ports:
            used_ports.add(port)
            return f"127.0.0.1:{port}"


def run_crashcut(*arguments, expected_status=None):
    result = subprocess.run(["crashcut", *arguments], capture_output=True, text=True)
    assert expected_status in (None, result.returncode), f"{arguments} exited with {result.returncode}: {result.stderr}"
    return result


def write_script(path, label, is_correct=False):
    """Writes a script that replaces a file by a rename. It has one finding unless is_correct is set."""
    with open(path, "w") as file:
        file.write(f'''
def setup(io):
    file = io.create("/file")
    io.write(file, 0, "old")
    io.close(file)

def run(io, rank):
    file = io.create("/file.tmp")
    io.write(file, 0, "new {label}")
    {"io.fsync(file)" if is_correct else "pass"}
    io.close(file)
    io.rename("/file.tmp", "/file")

def check(io):
    content = io.read_file("/file")
    if content != b"old" and content != b"new {label}":
        fail("/file is neither the old nor the new version")
''')
    return path


class Node:
    def __init__(self, command, directory, credential_path, flags=()):
        self.command, self.directory, self.credential_path, self.flags = command, directory, credential_path, list(flags)
        self.address, self.process, self.launcher = allocate_address(), None, ["crashcut"]

    def start_process(self, *flags):
        with open(self.directory + ".log", "ab") as log_file:
            self.process = subprocess.Popen([*self.launcher, self.command, "--credentials", self.credential_path, "--address", self.address,
                                             "--data-directory", self.directory, *self.flags, *flags], stdout=log_file, stderr=log_file)
        processes.append(self.process)
        return self

    def stop_process(self, number=signal.SIGTERM):
        self.process.send_signal(number)
        self.process.wait()

    def read_log(self):
        return open(self.directory + ".log", errors="replace").read()


class Cluster:
    def __init__(self, name, coordinator_count=3, flags=(), storage_count=0):
        self.name, self.workers = name, []
        credential_path = self.get_credential_path("coordinator")
        self.coordinators = [Node("coordinator", f"{name}/coordinator-{index + 1}", credential_path, flags) for index in range(coordinator_count)]
        self.storage_nodes = [Node("storage", f"{name}/storage-{index + 1}", credential_path) for index in range(storage_count)]
        self.address_flags = ["--coordinators", ",".join(node.address for node in self.coordinators)]
        if storage_count:
            self.address_flags += ["--storage-nodes", ",".join(node.address for node in self.storage_nodes)]

    def create_credentials(self):
        run_crashcut("cluster", "init", *self.address_flags, "--output-directory", self.name + "/credentials", expected_status=0)
        return self

    def restore_sources(self, *sources):
        return run_crashcut("cluster", "restore", *sources, *self.address_flags, "--output-directory", self.name)

    def get_credential_path(self, name):
        return f"{self.name}/credentials/{name}.json"

    def issue_credential(self, name, role="developer"):
        run_crashcut("cluster", "issue", name, "--role", role, "--authority", self.get_credential_path("authority"),
                     "--output", self.get_credential_path(name), expected_status=0)
        return self.get_credential_path(name)

    def start_nodes(self):
        for node in self.coordinators + self.storage_nodes:
            node.start_process()
        self.run_command("nodes", "wait", "--timeout", "60s", expected_status=0)
        return self

    def stop_nodes(self):
        for node in self.workers + self.coordinators + self.storage_nodes:
            node.stop_process()

    def add_worker(self, *flags, launcher=("crashcut",)):
        name = f"worker-{len(self.workers) + 1}"
        flags = ["--name", name, "--slots", "1", "--scratch-directory", WORK_DIRECTORY, *flags]
        self.workers.append(Node("worker", f"{self.name}/{name}", self.get_credential_path("worker"), flags))
        self.workers[-1].launcher = launcher
        return self.workers[-1].start_process()

    def run_command(self, *arguments, credential="client", expected_status=None):
        return run_crashcut(*arguments, "--config", self.get_credential_path(credential), expected_status=expected_status)

    def find_leader(self):
        members = json.loads(self.run_command("nodes", "--json", expected_status=0).stdout)["coordinators"]
        return next(node for node in self.coordinators for member in members if member["address"] == node.address and member["state"] == "leader")
