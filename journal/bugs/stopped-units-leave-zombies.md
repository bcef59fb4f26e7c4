# Stopped units left zombies in a container without an init process

- **Found by:** the independent test of the cluster at 1c6f4ab2.
- **Symptom:** a worker that was process 1 kept about 3 zombies per cancelled unit. Each held a user namespace, so at that limit correct jobs became `incomplete`.
- **Cause:** the sandboxes of a killed executor become children of process 1, and the worker waited only for its executors.
- **Fix:** the worker is a child subreaper, and at each SIGCHLD it waits for the children that are no executors. That also covers a process 1 such as `cluster up`.
- **Cost:** one listing of the worker's children per SIGCHLD.
- **Test:** `TestSandboxesOfKilledExecutorsAreReaped`, and case `operations/stopped-units-leave-zombies`.
