from cluster import *
import itertools, threading

SCRIPT_PATH, budgets = os.path.join(CASE_DIRECTORY, "workload.star"), itertools.count(3000000)


class Proxy:
    """Forwards TCP connections. handle_connection returns False to reset a new one."""

    def __init__(self, address, destination):
        self.handle_connection, self.destination = lambda: True, ("127.0.0.1", int(destination.split(":")[1]))
        self.listener = socket.create_server(("127.0.0.1", int(address.split(":")[1])))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                if not self.handle_connection():
                    raise OSError
                server = socket.create_connection(self.destination)
            except OSError:
                client.close()
                continue
            for pair in ((client, server), (server, client)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    @staticmethod
    def copy_bytes(source, destination):
        try:
            while data := source.recv(1 << 16):
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def list_blobs(directory):
    return set(os.listdir(directory + "/blobs/v1"))


def list_live_blobs(cluster):
    shutil.rmtree("probe", ignore_errors=True)
    cluster.run_command("cluster", "backup", "--output-directory", "probe", expected_status=0)
    return list_blobs("probe")


def submit_job(cluster):
    """A distinct, unused budget prevents the reuse of a result."""
    return cluster.run_command("submit", "--detach", "-q", "--state-budget", str(next(budgets)), SCRIPT_PATH, expected_status=0).stdout.strip()


def collect_blobs(cluster, hashes):
    """nodes wait only starts the next round of the collection early."""
    return wait_until(lambda: cluster.run_command("nodes", "wait") and not hashes & list_blobs(cluster.coordinators[0].directory), 20)


def stop_job_at_intermediate_blob(cluster, final_blobs):
    """Returns a cancelled job, and the blobs that only its pending units name."""
    directory = cluster.coordinators[0].directory
    for _ in range(20):
        assert collect_blobs(cluster, list_blobs(directory) - final_blobs)
        job_id, deadline = submit_job(cluster), time.time() + 20
        while not list_blobs(directory) - final_blobs and time.time() < deadline:
            time.sleep(0.005)
        time.sleep(0.02)
        cluster.run_command("cancel", job_id, expected_status=0)
        if intermediate_blobs := list_live_blobs(cluster) - final_blobs:
            return job_id, intermediate_blobs
    raise AssertionError("no job was stopped while it had an intermediate blob")


def run_scenario(name, refusal_count):
    """Returns the exit status of the backup, and the report of its unfinished job on the restored cluster."""
    job_id, intermediate_blobs = stop_job_at_intermediate_blob(cluster, final_blobs)
    time.sleep(2)  # The blobs are now older than the grace period.
    connection_numbers, is_paused = itertools.count(), threading.Event()

    def handle_connection():
        # The first connection of the backup reads the snapshots, and the later ones download the blobs.
        number = next(connection_numbers)
        if 1 <= number <= refusal_count:
            return False
        if number == refusal_count + 1:
            backup.send_signal(signal.SIGSTOP)  # This stands for the time that a large backup needs for its other blobs.
            is_paused.set()
        return True

    proxy.handle_connection = handle_connection
    backup = subprocess.Popen(["crashcut", "cluster", "backup", "--output-directory", name + "-backup", "--config", cluster.get_credential_path("client")],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    processes.append(backup)
    assert is_paused.wait(20)
    paused_at = time.time()
    cluster.run_command("resume", "-q", job_id, expected_status=1)
    assert collect_blobs(cluster, intermediate_blobs)
    backup.send_signal(signal.SIGCONT)
    pause_duration = time.time() - paused_at
    print(name, f"backup (paused for {pause_duration:.1f} s):", backup.communicate()[0].strip())
    assert backup.returncode in (0, 3) and pause_duration < 9, "the backup failed, or its pause may have exceeded the timeout of a handshake"
    restored = Cluster(name, 1)
    assert restored.restore_sources(name + "-backup").returncode == backup.returncode
    restored.start_nodes().add_worker()
    report = json.loads(restored.run_command("resume", "--json", "-q", job_id).stdout)
    print(name, "job after the restore:", report["status"], report.get("error", ""))
    restored.stop_nodes()
    return backup.returncode, report["status"]


listen_address = allocate_address()
cluster = Cluster("cluster", 1, ["--blob-grace-period", "2s", "--listen", listen_address]).create_credentials()
proxy = Proxy(cluster.coordinators[0].address, listen_address)
cluster.start_nodes().add_worker()
cluster.run_command("wait", "-q", submit_job(cluster), expected_status=1)
final_blobs = list_live_blobs(cluster)
assert run_scenario("control", 0) == (0, "complete"), "the control failed"
is_correct = run_scenario("trigger", 8) == (0, "complete")
exit_with_status(*((0, "CORRECT") if is_correct else (1, "BUG: the backup omits a blob that the cluster never lost, and its job cannot continue")))
