# Virtual time and linearizations

## Time

Two probes guessed at a server's late work. One followed periodic tasks until they made no new kind of disk call, and so
missed later work and rejected a slow scrubber. The other searched heap profiles for `time.AfterFunc`, in 256 requests.
Neither saw `time.Now`. A workload now states its idle time, and a static check refuses the real clock.

| static check | result |
|---|---|
| a linter in this repository | does not run on a user's build |
| sources embedded in the target | exact, but each package of each target must opt in |
| a scan of the running program's machine code (chosen) | needs no source or symbols. It misses other modules, package-level variables that hold a clock, and on arm64 func values |

An index of all functions cost 30 ms per server process, so the scan starts at the handler and visits only its packages.

A default idle time in seconds suits no build: an hour is 4 million timers for 12 servers that tick every 10 ms. So the
default is a count, and the report gives the time that it has covered.

## Racing writes and truncates

A rule compared a write's size with its data, and had three exemptions. The oracle now asks whether one linearization
explains a byte and a bound on the size. `stripefs/oracle/linearization.go` reduces that to one more register, so it
enumerates no orders. `TestDataRacesMatchEnumeratedLinearizations` does enumerate them.

## What failed: one order per sector under `causal`

A search over the prefixes of a sector's linearizations rejected a state that the reference accepts in 1 of 700 random races, and did not
finish 6 ranks that create and write one sector in 20 CPU seconds. [The fix](bugs/causal-order-within-sector.md) selects writers instead of orders.
