# The clock check refused a build because of its link addresses

A seeded bug in the restoring of locks ended with "a package of the server uses time.AfterFunc", in the workload runner. The check searched
the machine code for the opcode of `CALL` without decoding it. In `CMPL runtime.writeBarrier(SB), $0` the low byte of the displacement was
`0xe8`, and the next four bytes happened to lead to the entry of a function in `stripefs/workload`. Any edit can move an address there.
It was one of about 40 builds.

| option | CPU time of `stripefs record` on one `create` |
|---|---|
| before | 0.30 s |
| decode every function with `x86asm` | 0.56 s |
| **decode a function only to confirm a reference to a clock or to another package of the server** | unchanged |

A false reference within one package is harmless, because the check visits all functions of that package anyway.
