# Memory on idle workers

## Problem

On one-core virtual machines, 40 clients took 0.48 core-seconds each, and one alone 0.13. Touching 512 MiB on a worker showed why:

| pages | freed under a second ago | free for 6 s |
| --- | --- | --- |
| huge | 0.06 s per GiB | 4.3 to 4.8 |
| small | 0.6 to 0.8 | 4.4 |

The guest reports free pages to the hypervisor, which unmaps them. With 500 workers for one night, most units start on a worker that was idle.

## Options

| option | result |
| --- | --- |
| touch less memory | done wherever a profile showed it, but a large job needs hundreds of MiB |
| pre-touch the heap of a waiting target | not built: the build is unknown until the grant |
| hold 1 GiB and free all of it when a unit starts | not built: the guest reports it within 2 s, and each refill then costs 4.5 s |
| hold 1 GiB, and free it 96 MiB ahead of the demand | chosen. The kernel hands out the latest freed pages first |

## Result

One large job, 24 copies at once, three times after 9 idle seconds, on 48 workers of which every second had the reserve. Medians:

| unit | without | with |
| --- | --- | --- |
| first execution | 0.54 s | 0.29 s |
| four further executions | 0.20 to 0.29 s | 0.18 to 0.22 s |
| trivial units | 2 to 10 ms | 4 to 23 ms |
