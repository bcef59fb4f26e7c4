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

`bench/cluster` makes builds by appending bytes, which a delta would send almost for free. It turns deltas off.
