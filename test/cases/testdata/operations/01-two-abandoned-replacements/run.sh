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
start_nodes("ABC"); wait_for_nodes()
for old, new in ("BD", "CE"):
    stop_nodes(old); start_nodes(new, "--replace", get_address(old)); time.sleep(2); wait_for_nodes()
stop_nodes("ADE")
if os.environ.get("LISTS_REPLACEMENTS"):
    content = json.load(open("credentials/coordinator.json")) | {"coordinators": list(map(get_address, "ADE"))}
    with open("credentials/coordinator.json", "w") as file: json.dump(content, file)
require_success("cluster", "restore", *glob.glob("?.backup"), "--coordinators", ",".join(map(get_address, "ABC")),
                "--output-directory", "restored")
for name in "ABC": shutil.rmtree(name)
os.rename("restored/coordinator-1", "A"); os.rename("credentials", "abandoned"); os.rename("restored/credentials", "credentials")
for path in glob.glob("*.json", root_dir="credentials"):  # The new credentials list the same addresses as the old ones.
    content = json.load(open("credentials/" + path)) | {"coordinators": json.load(open("abandoned/" + path))["coordinators"]}
    with open("credentials/" + path, "w") as file: json.dump(content, file)
start_nodes("ABC"); wait_for_nodes()
job_id = submit_job("acknowledged"); wait_for_nodes()
# A replacement keeps the directory and the credential of the abandoned cluster.
is_late = bool(os.environ.get("STARTS_REPLACEMENTS_LATE"))
if not is_control and not is_late: start_nodes("DE")
time.sleep(2); wait_for_nodes()
# A loses its disk, and starts 5 s before B and C.
stop_nodes("ABC"); shutil.rmtree("A")
start_nodes("ADE" if is_late else "A"); time.sleep(5); start_nodes("BC"); time.sleep(5)
result = run_command("status", "--json")
assert result.returncode == 0, result.stderr
print("acknowledged:", job_id, "listed:", [(r["name"], r["job_id"]) for r in map(json.loads, result.stdout.splitlines())])
print(run_command("nodes").stdout)
print("exit statuses:", {name: processes[name].poll() for name in "ABC"})
exit_with_verdict(job_id not in result.stdout)
PYTHON
timeout -s KILL 300 unshare --user --map-root-user --net --mount --pid --fork --mount-proc --kill-child python3 -u case.py
case $? in 10) exit 0 ;; 11) exit 1 ;; *) exit 2 ;; esac
