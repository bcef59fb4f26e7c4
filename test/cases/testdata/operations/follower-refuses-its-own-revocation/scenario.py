from cluster import *

cluster = Cluster("cluster").create_credentials()
for index, node in enumerate(cluster.coordinators):
    node.credential_path = cluster.issue_credential(f"machine{index}", "coordinator")
cluster.start_nodes()
first = cluster.coordinators[0]
while cluster.find_leader() is first:
    first.stop_process()
    assert wait_until(lambda: cluster.find_leader() is not first)
    first.start_process()
    cluster.run_command("nodes", "wait", expected_status=0)
result = cluster.run_command("cluster", "revoke", "machine0")
leader = cluster.find_leader()
assert leader is not first
print("leader:", leader.address, "follower:", first.address, "revoke:", result.returncode, result.stderr)
# Control: the same request succeeds if the operator's file lists the leader first.
credential = json.load(open(cluster.get_credential_path("client")))
credential["coordinators"].sort(key=lambda address: address != leader.address)
json.dump(credential, open(cluster.get_credential_path("reordered"), "w"))
cluster.run_command("cluster", "revoke", "machine0", credential="reordered", expected_status=0)
exit_with_status(*((1, "BUG: a follower refuses its own revocation, and calls itself the leader") if result.returncode else (0, "CORRECT")))
