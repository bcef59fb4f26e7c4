#!/bin/sh
# requires: python3 unshare nsenter ip
# CONTROL=1 omits the trigger.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
cat > case.py <<'PYTHON'
import glob, json, os, shutil, signal, subprocess, time
os.environ.update(CRASHCUT_CONFIG=os.path.abspath("credentials/client.json"), XDG_CACHE_HOME=os.path.abspath("cache"))
is_control, processes, namespace_pids = bool(os.environ.get("CONTROL")), {}, {}
def run_shell(command): subprocess.check_call(command, shell=True)
def get_address(name): return f"10.9.0.{ord(name)}:{21000 + ord(name)}"
def get_prefix(name): return ["nsenter", "-t", str(namespace_pids[name]), "-n", "crashcut"]
def create_machines(names):
    for index in range(4): run_shell(f"ip link add name br{index} type bridge && ip link set br{index} up")
    for name in names:
        pid = namespace_pids[name] = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"): time.sleep(0.01)
        run_shell(f"ip link add name veth{name} type veth peer name eth0 netns {pid} && ip link set veth{name} master br0 up && "
                  f"nsenter -t {pid} -n sh -c 'ip link set lo up; ip address add 10.9.0.{ord(name)}/24 dev eth0; ip link set eth0 up'")
def set_partitions(*groups):
    """Connects the machines within each of groups, and no others."""
    for name in namespace_pids: run_shell(f"ip link set veth{name} nomaster")
    for index, group in enumerate(groups):
        for name in group: run_shell(f"ip link set veth{name} master br{index}")
def run_command(machine, *arguments): return subprocess.run([*get_prefix(machine), *arguments], capture_output=True, text=True)
def require_success(machine, *arguments):
    result = run_command(machine, *arguments)
    assert result.returncode == 0, (arguments, result.stderr)
    return result.stdout.strip()
def start_nodes(names, *flags):
    for name in names:
        processes[name] = subprocess.Popen([*get_prefix(name), "coordinator", "--credentials", "credentials/coordinator.json", "--address",
                                            get_address(name), "--data-directory", os.path.abspath(name), *flags], stderr=open(name + ".log", "a"))
def stop_nodes(names):
    for name in names: processes[name].terminate()
    for name in names: processes[name].wait()
def wait_for_log(name, text):
    deadline = time.time() + 20
    while text not in open(name + ".log").read() and processes[name].poll() is None:
        assert time.time() < deadline, f"{name} has not logged {text!r}"
        time.sleep(0.1)
def wait_for_nodes(machine): require_success(machine, "nodes", "wait", "--timeout", "60s")
def write_script(name):
    with open(name + ".star", "w") as file: file.write(f'def run(io, rank):\n    io.close(io.create("/{name}"))\n')
    return name + ".star"
def submit_job(machine, name): return require_success(machine, "submit", "--detach", "-q", write_script(name))
def initialize_cluster(names):
    require_success(names[0], "cluster", "init", "--coordinators", ",".join(map(get_address, names)), "--output-directory", "credentials")
def exit_with_verdict(has_bug):
    for name, process in processes.items(): print(name, "exit status:", process.poll(), open(name + ".log").readlines()[-1].strip()[:250])
    os._exit(11 if has_bug else 10)
create_machines("ABCDE"); initialize_cluster("ABC")
start_nodes("ABC"); submit_job("A", "first"); wait_for_nodes("A"); stop_nodes("ABC")
for name in "ABC": shutil.copytree(name, name + ".backup")
def start_replacements(): start_nodes("D", "--replace", get_address("C")); start_nodes("E", "--replace", get_address("B"))
start_nodes("AB"); start_nodes("D", "--replace", get_address("C")); wait_for_nodes("A")
stop_nodes("B"); start_nodes("E", "--replace", get_address("B")); wait_for_nodes("A"); stop_nodes("ADE")
# The documented restore, with the removal of the replacements' directories.
require_success("A", "cluster", "restore", *glob.glob("?.backup"), "--coordinators", ",".join(map(get_address, "ABC")),
                "--output-directory", "restored")
for name in "ABC": shutil.rmtree(name)
os.rename("restored/coordinator-1", "A"); os.rename("credentials", "abandoned"); os.rename("restored/credentials", "credentials")
for name in "DE": shutil.rmtree(name)
start_nodes("ABC"); wait_for_nodes("A")
# A power loss stops A before B and C. Then all machines boot with their units, A first.
stop_nodes("A"); job_id = submit_job("B", "acknowledged"); stop_nodes("BC")
start_nodes("A")
if not is_control: start_replacements()
time.sleep(3); start_nodes("BC"); time.sleep(3)
result = run_command("A", "status", "--json", "--retry-timeout", "10s")
print("status:", result.returncode, "has the job:", job_id in result.stdout)
exit_with_verdict(job_id not in result.stdout)
PYTHON
timeout -s KILL 200 unshare --user --map-root-user --net --mount --pid --fork --mount-proc --kill-child python3 -u case.py
case $? in 10) exit 0 ;; 11) exit 1 ;; *) exit 2 ;; esac
