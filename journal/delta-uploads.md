# Uploading differences

A resubmitted trace with 1% of its data changed, and each rebuilt target, were sent whole.

Storing blobs as chunks was rejected without building it: placement, repair, scrubbing and garbage collection would all work per
chunk, and a worker's download would need many nodes. Instead the client sends a delta, and a storage node rebuilds an ordinary copy.
The stored format is unchanged, and it saves neither disk space nor the workers' downloads.

The base is found by content, with three MinHash features. Chunks average 1.5 KiB, because each changed range costs about two
chunks more than its length, and writes of 4 KiB are common. The gear hash and XXH3 ran at 1.3 GB/s on one core of a loaded machine.

| upload by `crashcut submit`, from `crashcut_blob_received_bytes_total` | bytes | of a whole upload |
| --- | --- | --- |
| a trace of 1,000 incompressible writes of 32 KiB | 32,782,736 | 100% |
| the same with 10 writes changed | 352,390 | 1.1% |
| the same with 10 other writes shortened | 729,204 | 2.2% |
| a build of stripefs | 5,256,148 | 100% |
| with one statement added | 1,126,699 | 21% |
| with a loop, a closure and a string added | 5,250,473 | 100% |

The guess that builds are nearly identical was wrong. The linker moves code and data, and the last two builds differ from the first in 24% and
48% of their byte positions. Gaining there needs a delta that understands relocations.

## Builds as patches

In one night, 500 workers downloaded 8.3 GB of builds for 25 MB of traces. Builds are nearly identical after all, but not in exact chunks:
about 290,000 words of 14.7 MB change, mostly by a few recurring amounts. Two builds with different added functions, on a loaded machine:

| encoding | bytes | to encode | to decode |
| --- | --- | --- | --- |
| whole, zstd's fastest level | 6,100,000 | | |
| `zstd -3 --patch-from` | 2,219,000 | | |
| `zstd -19 --patch-from` | 673,000 | | |
| matches that tolerate differences, with a byte for each recurring difference | 284,000 | 31 ms | |
| with relative addresses predicted (about 100 kB less), and tables matched by the steps between their entries (99 kB less) | 89,000 | 67 to 95 ms | 9 to 12 ms |
| with longer steps through new code, which halves the time against a distant base | 96,000 | the same | the same |

A worker's roofline is to write and hash 14.7 MB, about 15 ms. At 100 kB, the storage nodes can serve 1,000 workers themselves, over
connections that are already open. So the trees of workers now begin at 768 KiB instead of 128. Only amd64 instructions are predicted.

| base | result |
| --- | --- |
| the first build that is uploaded | not built: 39 clients would wait for it and download it, and so would every worker, 6 GB in all |
| `crashcut`, which every machine has | 1.9 MB and 0.3 s, since it lacks the file system and is linked in another order. It is the second choice |
| the release's `stripefs` | chosen. Against the previous release, with an older engine, a patch had 560 kB |

Rebuilding whole copies on the storage nodes was rejected without building it: each would sync 240 MB before the first job. Instead a node
that stores a patch also keeps a whole copy of its base, repairs that like a live blob, and collects it after its last patch.

### The client

40 submitting processes on 8 cores of a real machine took 19 core-seconds. Half of a process's time was page faults: it copied both builds,
set up a zstd encoder for each trace although traces are compressed, and decoded each trace for its cost. Without those three, a process
has 5,800 page faults instead of 10,400. 40 at once on 8 cores of a loaded machine then took 1.0 s, and 0.8 s without garbage collections.
Fewer threads changed nothing.

The real machine still needed 9.5 core-seconds, and the patch was 43% of a process's profile. An index with a third of the entries, a scan
for addresses eight bytes at a time and zstd's fastest level together cut one patch from about 48 to 30 ms, on a loaded machine. It grew
from 58 to 68 kB, and against `crashcut` from 1.9 to 2.3 MB.
