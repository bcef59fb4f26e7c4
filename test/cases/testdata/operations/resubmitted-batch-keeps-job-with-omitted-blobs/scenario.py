from cluster import *

cluster = Cluster("cluster", 1).create_credentials().start_nodes()
cluster.add_worker()
cluster.run_command("submit", "-q", "--batch", "night", write_script("job.star", "a"), expected_status=1)
cluster.run_command("cluster", "backup", "--output-directory", "backup", expected_status=0)
cluster.stop_nodes()
for entry in os.scandir("backup/blobs/v1"):  # The damage spares the target, and includes the recorded trace.
    if entry.stat().st_size < 100000:
        open(entry.path, "w").write("damaged")
restored = Cluster("restored", 1)
result = restored.restore_sources("backup")
print("restore:", result.returncode, result.stderr)
assert result.returncode == 3
restored.start_nodes().add_worker()
result = restored.run_command("submit", "-q", "--batch", "night", "job.star", "--witness-directory", "trigger")
print("the same submission:", result.returncode, result.stderr)
# Control: another batch name makes a job that records the trace again.
restored.run_command("submit", "-q", "--batch", "other", "job.star", "--witness-directory", "control", expected_status=1)
assert os.listdir("control")
restored.stop_nodes()
is_correct = result.returncode == 1 and os.listdir("trigger")
exit_with_status(*((0, "CORRECT") if is_correct else (1, "BUG: the submission that restore asks for gives no witness")))
