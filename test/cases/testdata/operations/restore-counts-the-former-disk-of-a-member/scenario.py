"""Gives a coordinator an empty disk at its address, and later restores from all directories, without and with the former disk."""
from loopback_cluster import *

cluster = Cluster("original").create_credentials().start_nodes()
renewed, outdated, third = cluster.coordinators


def submit_job(label):
    return cluster.run_command("submit", "--detach", "-q", write_script(label + ".star", label), expected_status=0).stdout.strip()


submit_job("first")
cluster.run_command("nodes", "wait", "--timeout", "60s", expected_status=0)
renewed.stop_process()
os.rename(renewed.directory, "former-disk")
renewed.start_process()
cluster.run_command("nodes", "wait", "--timeout", "60s", expected_status=0)
second_id = submit_job("second")
cluster.run_command("nodes", "wait", "--timeout", "60s", expected_status=0)
outdated.stop_process()
third_id = submit_job("third")
for node in (renewed, third):
    node.stop_process(signal.SIGKILL)
    shutil.rmtree(node.directory + "/ledger")
directories = [node.directory for node in cluster.coordinators]

control = Cluster("control", 1).restore_sources(*directories)
print("without the former disk: status", control.returncode, control.stderr.splitlines()[-1])
assert control.returncode == 3, f"the control exited with {control.returncode}, expected 3"

restored = Cluster("restored", 1)
result = restored.restore_sources("former-disk", *directories)
print("with the former disk: status", result.returncode, result.stdout.splitlines()[0])
assert result.returncode in (0, 3), result.stderr
restored.start_nodes()
restored.run_command("status", second_id, expected_status=0)
status = restored.run_command("status", third_id)
assert status.returncode != 0, "the outdated ledger has the third job"
exit_with_status(int(result.returncode == 0), f"restore exited with {result.returncode}, expected 3; {status.stderr.strip()}")
