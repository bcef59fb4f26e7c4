from cluster import *

cluster = Cluster("cluster").create_credentials().start_nodes()
worker = cluster.add_worker()


def is_worker_listed():
    return json.loads(cluster.run_command("nodes", "--json", expected_status=0).stdout)["workers"]


def drain_worker():
    result = cluster.run_command("nodes", "drain", "worker-1")
    assert result.returncode in (0, 2) and worker.process.poll() is None, result.stderr
    cluster.run_command("nodes", "undrain", "worker-1", expected_status=0)
    return result


for attempt in range(20):
    assert wait_until(is_worker_listed)
    assert drain_worker().returncode == 0, "the control, without a restart, failed"
    leader = cluster.find_leader()
    leader.stop_process()  # One step of a rolling restart.
    if (result := drain_worker()).returncode:
        exit_with_status(1, f"BUG: in attempt {attempt + 1}, nodes drain exited with 2: {result.stderr}")
    leader.start_process()
    cluster.run_command("nodes", "wait", expected_status=0)
exit_with_status(0, "CORRECT")
