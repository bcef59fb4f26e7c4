# Recording speed and memory

With several executions per workload, a night took 26 s to record and 1 GiB of data took 9 GiB of memory.
The goals were 5 s, 1.5 GiB, and 20 core-seconds to record and judge each of two long serial workloads. Only the memory goal is met.

## Result

`crashcut record`, 39317de against 56f231d, on 32 idle AMD EPYC cores: median and range of three alternating runs.
The night has seed 7, and the tuning used seed 1. The three single workloads ran concurrently.

| workload | before | after |
| --- | --- | --- |
| night, seconds | 26.3 (24.6 to 27.0) | 15.3 (15.0 to 18.1) |
| night, core-seconds | 493 (476 to 542) | 247 (244 to 273) |
| 4 ranks write 1 GiB of patterns in 8 MiB calls, MiB of the largest process | 9,372 (9,098 to 9,472) | 1,508 (1,376 to 1,514) |
| the same, core-seconds | 25 (24 to 30) | 10 (10 to 11) |
| 500 nested directories, core-seconds | 87 (85 to 100) | 39 (37 to 40) |
| 2,000 checkpoints, core-seconds | 55 (51 to 63) | 26 (25 to 27) |

The traces of 30 night workloads and of the three single ones were compared, and differ only in the target hash and the checksum.

## Each change

Core-seconds for the first 30 workloads of a night, on a loaded machine. Each row is one run at the same time as the build
without that change, so differences under 5% may be noise.

| change | core-seconds | memory for 1 GiB |
| --- | --- | --- |
| `record.TuneProcess`: one thread, huge pages, timer slack, garbage limited by the size of the heap with pointers | 65 to 60 | 9,066 to 5,772 MiB |
| the script's string, the call, its disk writes and all in-memory disks share one payload; `io.pattern` has a weak cache | 60 to 48 | 5,772 to 1,410 MiB |
| a socket pair replaces TCP, a step has its own codec, servers do not send payloads back, timer slack of 10 ms instead of 1 | 42 to 36 | |
| the encoder searches a shared payload for patterns once | 38 to 37 | |

## What failed

- A profile put 12% of the time in ext4's search for a free inode, which skips recently deleted ones. Commit 6ca7910 gave each recording
  its own block group. The profile entry vanished, but an idle night took 15.3 s with it and 14.9 s without, so it was removed.
- Skipping the servers' syncs was rejected: the comparison with strace requires them, and they are 3% of the core-seconds.

## What is left

- A night keeps only half of the cores busy. Whether syncs, wake-ups or the longest workload cause that was not measured.
  Even at full use it would take 7.7 s.
- The heap profile that detects `time.AfterFunc` in a server takes 12%, the CBOR of stripefs's messages 12%, and `json.encode` in scripts 7%.
- The first execution waits for each message. The client caches no names, so 500 nested directories make 250,000 round trips.
- A script that concatenates its data has a second copy until the end of each further execution, and each request in flight is a copy.
  Such workloads need more than 1.5 times their data.
