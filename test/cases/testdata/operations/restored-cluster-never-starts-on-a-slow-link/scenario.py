from cluster import *
import glob, threading


class Link:
    """Forwards TCP connections, and limits the bytes per second that each receives from destination."""

    def __init__(self, address, destination, rate):
        self.rate, self.destination, self.aborted_transfers = rate, ("127.0.0.1", int(destination.split(":")[1])), []
        self.listener = socket.create_server(("127.0.0.1", int(address.split(":")[1])))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], socket.socket()
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
            if server.connect_ex(self.destination):
                client.close()
                continue
            threading.Thread(target=self.copy_bytes, args=(client, server, float("inf")), daemon=True).start()
            threading.Thread(target=self.copy_bytes, args=(server, client, self.rate), daemon=True).start()

    def copy_bytes(self, source, destination, rate):
        byte_count, started_at = 0, time.time()
        try:
            while data := source.recv(1 << 16):
                destination.sendall(data)
                byte_count += len(data)
                time.sleep(len(data) / rate)
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass
        if ledger_size / 3 < byte_count < ledger_size:
            self.aborted_transfers.append(f"{100 * byte_count // ledger_size}% after {time.time() - started_at:.0f} s")


def start_restored_cluster(name, transfer_duration):
    restored, listen_address = Cluster(name), allocate_address()
    assert restored.restore_sources("backup").returncode == 0
    restored.link = Link(restored.coordinators[0].address, listen_address, ledger_size / transfer_duration)
    restored.coordinators[0].flags += ["--listen", listen_address]
    for node in restored.coordinators:
        node.start_process()
    return restored


def has_started(restored):
    return all("caught up" in node.read_log() for node in restored.coordinators)


cluster = Cluster("cluster", 1).create_credentials().start_nodes()
cluster.add_worker()
cluster.run_command("submit", "-q", write_script("job.star", "a"), expected_status=1)
for _ in range(2):  # These jobs reuse the first one's result.
    cluster.run_command("submit", "-q", "--detach", *["job.star"] * 4000, expected_status=0)
cluster.run_command("cluster", "backup", "--output-directory", "backup", expected_status=0)
cluster.stop_nodes()
ledger_size = os.path.getsize(glob.glob("backup/ledger/snapshot-*")[0])
print(f"the ledger has {ledger_size >> 20} MiB")
control, trigger = start_restored_cluster("control", 30), start_restored_cluster("trigger", 80)
assert wait_until(lambda: has_started(control), 60), "the control did not start"
print("control: started")
aborted_count = int(os.environ.get("ABORTED_TRANSFER_COUNT", 2))
assert wait_until(lambda: has_started(trigger) or len(trigger.link.aborted_transfers) >= aborted_count, 60 * aborted_count)
if has_started(trigger):
    exit_with_status(0, "CORRECT")
time.sleep(1)
print("trigger: aborted transfers:", trigger.link.aborted_transfers, "\n" + trigger.coordinators[1].read_log().splitlines()[-1])
exit_with_status(1, "BUG: the transfer of the ledger is aborted, and begins again")
