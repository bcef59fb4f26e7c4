# Without version 9 of Landlock, a target reached a socket below `--sandbox-read`

- **Found by:** the project's own records.
- **Symptom:** a target could connect to a server of the machine, and a checker could send it datagrams.
- **Cause:** neither a read-only mount nor a network namespace hides a socket that has a path.
- **Fix:** on such kernels a seccomp filter denies `socket(AF_UNIX)`, each `socketpair` that is not connection-oriented, and `io_uring`. The remaining sockets cannot be
  given an address. The filter applies only if a readable path is no regular file.
- **Rejected:** a seccomp listener, because a Go `Restart` needs the only one. An overlay of each readable path, which needs Linux 5.11 and a path without further mounts.
- **Cost:** a target or Go program cannot use a named Unix socket of its own there.
- **Limit:** checkers keep stream sockets, which Python's multiprocessing and MPI need. The observer checks their `connect` on amd64 only, and reads the address before the kernel does.
- **Test:** `TestSocketsAreUnreachableWithoutLandlock`.
