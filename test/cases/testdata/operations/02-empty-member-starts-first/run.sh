#!/bin/sh
# requires: python3 unshare ip
# CONTROL=1 omits the trigger.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
cat > case.py <<'PYTHON'
import glob, json, os, shutil, signal, subprocess, time
subprocess.check_call("ip link set lo up", shell=True)
os.environ.update(CRASHCUT_CONFIG=os.path.abspath("credentials/client.json"), XDG_CACHE_HOME=os.path.abspath("cache"))
is_control, processes = bool(os.environ.get("CONTROL")), {}
def get_address(name): return f"127.0.0.1:{21000 + ord(name)}"
def run_command(*arguments): return subprocess.run(["crashcut", *arguments], capture_output=True, text=True)
def require_success(*arguments):
    result = run_command(*arguments)
    assert result.returncode == 0, (arguments, result.stderr)
    return result.stdout.strip()
def start_nodes(names, *flags):
    for name in names:
        credential = "abandoned/coordinator.json" if name in "DE" and os.path.exists("abandoned") else "credentials/coordinator.json"
        processes[name] = subprocess.Popen(["crashcut", "coordinator", "--credentials", credential, "--address", get_address(name),
                                            "--data-directory", os.path.abspath(name), *flags], stderr=open(name + ".log", "a"))
def stop_nodes(names):
    for name in names: processes[name].terminate()
    for name in names: processes[name].wait()
def wait_for_nodes(): require_success("nodes", "wait", "--timeout", "90s")
def submit_job(name):
    with open(name + ".star", "w") as file: file.write(f'def run(io, rank):\n    io.close(io.create("/{name}"))\n')
    return require_success("submit", "--detach", "-q", name + ".star")
def exit_with_verdict(has_bug): os._exit(11 if has_bug else 10)
require_success("cluster", "init", "--coordinators", ",".join(map(get_address, "ABC")), "--output-directory", "credentials")
start_nodes("ABC"); submit_job("first"); wait_for_nodes(); stop_nodes("ABC")
for name in "ABC": shutil.copytree(name, name + ".backup")
start_nodes("AB"); start_nodes("D", "--replace", get_address("C")); wait_for_nodes(); stop_nodes("ABD")
for _ in range(2): start_nodes("ABD"); wait_for_nodes(); stop_nodes("ABD")
require_success("cluster", "restore", *glob.glob("?.backup"), "--coordinators", ",".join(map(get_address, "ABC")),
                "--output-directory", "restored")
for name in "ABC": shutil.rmtree(name)
os.rename("restored/coordinator-1", "A"); os.rename("credentials", "abandoned"); os.rename("restored/credentials", "credentials")
start_nodes("ABC"); wait_for_nodes()
job_id = submit_job("acknowledged"); wait_for_nodes()
# A replacement keeps the directory and the credential of the abandoned cluster.
if not is_control: start_nodes("D")
time.sleep(2); wait_for_nodes()
# A loses its disk, and starts 3 s before B and C.
stop_nodes("ABC"); shutil.rmtree("A")
start_nodes("A"); time.sleep(3); start_nodes("BC"); time.sleep(5)
result = run_command("status", "--json")
print("status:", result.returncode, result.stderr, "exit statuses:", {name: processes[name].poll() for name in "ABC"})
for name in "ABC": print(name, open(name + ".log").readlines()[-1].strip())
exit_with_verdict(job_id not in result.stdout or processes["C"].poll() is not None)
PYTHON
timeout -s KILL 300 unshare --user --map-root-user --net --mount --pid --fork --mount-proc --kill-child python3 -u case.py
case $? in 10) exit 0 ;; 11) exit 1 ;; *) exit 2 ;; esac
