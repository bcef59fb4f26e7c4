"""Cancels running jobs on a worker that is process 1 of a PID namespace, and on one below an init process."""
from loopback_cluster import *
import glob

CANCELLATION_COUNT = 10


def list_descendants(process_id):
    children = []
    for path in glob.glob(f"/proc/{process_id}/task/*/children"):
        try:
            children += open(path).read().split()
        except OSError:
            pass
    return children + [descendant for child in children for descendant in list_descendants(child)]


def is_zombie(process_id):
    try:
        return "State:\tZ" in open(f"/proc/{process_id}/status").read()
    except OSError:
        return False


def count_zombies(name, *init_command):
    cluster = Cluster(name, 1).create_credentials().start_nodes()
    worker = cluster.add_worker("--verbose", launcher=["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", *init_command, "crashcut"])
    for index in range(CANCELLATION_COUNT):
        job_id = cluster.run_command("submit", "--detach", "-q", "--seed", str(index), CASE_DIRECTORY + "/workload.star", expected_status=0).stdout.strip()
        assert wait_until(lambda: job_id in worker.read_log()), "no unit was granted"
        time.sleep(0.3)
        cluster.run_command("cancel", job_id, expected_status=0)
    time.sleep(4)
    zombie_count = sum(map(is_zombie, list_descendants(worker.process.pid)))
    print(name, "stopped units:", worker.read_log().count('"outcome":"obsolete"'), "zombies:", zombie_count, flush=True)
    return zombie_count


assert count_zombies("control", "sh", "-c", '"$@"; exit', "sh") == 0, "the control has zombies"
exit_with_status(int(count_zombies("trigger") > 0))
