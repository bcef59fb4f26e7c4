# Journal

Each file records one design decision: the problem, the options with their figures, what failed, and the choice. It describes the
code of its time; the [manual](../README.md#manual) describes the current one. [bugs/](bugs) has one file per fixed bug, named by its area.
The benchmarks `leader`, `shapes` and `stages`, and the commands `duplicates` and `efficiency` of `bench/cluster`, are in commit `f3f1928`.

## States and models

- [The definition of a state, and the graph that holds it](state-definition.md)
- [Persistence models](persistence-models.md)
- [The trace file](trace-format.md)
- [Jobs of 1,024 ranks and 10 GiB](large-jobs.md)
- [Counting](counting.md)
- [Pivots for checks that count pages](formula-pivots.md)

## Engines

- [The class engine](class-engine.md)
- [The explicit engine](explicit-engine.md)
- [The baseline](baseline.md)
- [Lazy evaluation of checks](lazy-checks.md)
- [A lazy restart](lazy-restart.md)
- [What a comparison with a checksum may assume](checksum-rules.md)
- [Checksums and logs in Go code](verified-reads.md)
- [A solver that visits only what a query requires](demand-driven-solver.md)
- [Clause learning behind the guard solver](clause-learning.md)
- [The search past the run budget](search-past-the-budget.md)
- [The audit](audit.md)

## The contract graph and second crashes

- [A sound contract graph](contract-graph.md)
- [Selecting executions with a relaxed graph](relaxed-graph.md)
- [Second crashes are variables](symbolic-second-crashes.md)
- [The cost of contract graphs and of pairs](pair-cost.md)
- [Second crashes of a script's restart, and masked findings](second-crash-classes.md)
- [Confirming the failures of the contract graph](confirmation.md)
- [Latent findings](latent-findings.md)
- [Restarts by groups of ranks](rank-groups.md)
- [A restart after a kill of the job alone](job-kill.md)

## Schedules

- [The schedule search](schedule-search.md)
- [Races that no rank observes](unobserved-races.md)
- [Which errors a timeout excuses](awaits.md)
- [Several executions in one job](executions.md)
- [Declared intent in place of guesses](declared-intent.md)

## stripefs, its oracle and faults

- [stripefs and its recorder](stripefs.md)
- [stripefs survives the restart of one server](stripefs-single-server-restart.md)
- [Stopped servers and clients in stripefs](stripefs-stopped-servers-and-clients.md)
- [The contract oracle](oracle.md)
- [Restarts and second crashes](life-cycle.md)
- [Recovery is exactly its phases](recover-is-its-phases.md)
- [Scenarios and long reads are bounded tests](bounded-scenarios-and-long-reads.md)
- [Virtual time and linearizations](virtual-time-and-linearizations.md)
- [Recording background work and calls between servers](background-work.md)
- [Designs that defer writes](write-back-designs.md)
- [Faults while the job continues](fault-search.md)
- [The cost of the file system's layer](file-system-layer-cost.md)
- [Bugs written without sight of the fault search](blind-fault-bugs.md)
- [Mirrors and lost servers](redundancy.md)
- [Suites](suites.md)
- [Refusing the copies of running stripefs servers](stripefs-running-copies.md)

## Traced programs and checkers

- [Testing orderings instead of inferring them](tested-orderings.md)
- [What a traced program's history orders](traced-schedules.md)
- [Tracing with strace, and running checkers](strace.md)
- [Classes for checkers, and unmodified programs on stripefs](checker-classes.md)
- [What a checker can observe](checker-observations.md)
- [Bytes that a checker reads but does not use](unused-reads.md)
- [Recording a Go program in its sandbox](declared-inputs.md)
- [The traced examples against 0f8e7ff](traced-examples-against-0f8e7ff.md)
- [The variables and the software of a checker](checker-environment.md)
- [The number and the cost of a checker's runs](checker-runs.md)
- [A night of traced programs at full size](traced-night.md)
- [Declarations for torn files, and the budgets of a checker](declarations.md)
- [A trace stores the calls of a program, not the requests of a build](stored-calls.md)
- [The reruns of `trace`, and the bound of a wait](trace-speed.md)

## Reports

- [The identity of a finding, and the evidence for a fix](finding-identity.md)
- [Accepted risks as ordering assumptions](ordering-assumptions.md)
- [Tested fixes](tested-fixes.md)
- [A batch is reported by cause](reports-by-cause.md)
- [Links to the page](web-page.md)

## Jobs and units

- [Joins that wait for their own subtree](unit-tree.md)
- [Dividing an exploration by its work](work-splitting.md)
- [Recording on the workers](script-jobs.md)
- [The critical path of a night](critical-path.md)
- [Local runs: order, stopping and resuming](local-runs.md)
- [A machine's condition is no verdict](machine-conditions.md)
- [The sandbox](sandbox.md)
- [Warm targets and sandboxes](warm-targets.md)
- [Memory on idle workers](memory-reserve.md)
- [Plans and steps](plans.md)

## The cluster

- [Replication](replication.md)
- [Transferring the leadership](leadership-transfer.md)
- [Scheduling](scheduling.md)
- [Blob distribution](blob-distribution.md)
- [Uploading differences](delta-uploads.md)
- [The shared table](shared-table.md)
- [A cluster's identity is stated, not inferred](cluster-identity.md)
- [Batches as manifests, and the end of earlier engines](batch-manifests.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Short-lived credentials and rotation of the authority](credential-rotation.md)
- [Priorities, batch-system workers and large ledgers](cluster-operations.md)
- [Open bugs and weak points of the cluster, examined again](cluster-open-bugs.md)
- [Defective workers](defective-workers.md)
- [Reads of a large ledger](large-ledger.md)
- [Stragglers and short units](stragglers.md)

## Speed

- [Where a night's time goes](night-timeline.md)
- [The speed of a night on one machine](night-speed.md)
- [A night on 500 workers](cluster-night.md)
- [The figures of the first release](first-release-figures.md)
- [The total cost of a night](night-total.md)
- [The cost of lazy checks](check-cost.md)
- [Cliffs of an independently written night](check-outliers.md)
- [Ordinary workloads that were slow or unexplorable](cliffs.md)
- [Cost per byte and per unit, without extents](cost-per-byte.md)
- [The cost of scans and parsers](scan-cost.md)
- [Sector templates and the cost per byte](sector-templates.md)
- [Queries that each part of a loop repeated](shared-queries.md)
- [The chain of a failing job](failing-job-chain.md)
- [Traces with real data](real-data.md)
- [Halving the cost of recording](recording-cost.md)
- [Recording speed and memory](recording-speed.md)
- [Dividing a recording, and halving its cost](recording-stages.md)
- [Data by reference](data-by-reference.md)
- [Local gains of a night of scripts](night-gains.md)

## Testing

- [Differential testing](differential-testing.md)
- [Independently seeded engine faults](independent-engine-faults.md)
- [Mutants, and what a finding calls a cause](mutants.md)
- [The second set of mutants](mutants-second-set.md)
- [The night generator](night-generator.md)
- [Fault testing](fault-testing.md)
- [The fault test's proxy stalled links that no fault had cut](fault-proxy-lookup.md)
- [An independent test of the cluster's promises](independent-cluster-test.md)
- [The time of `make test`](test-time.md)
- [The size of the source](source-size.md)
- [The time of `.ci/run`](ci-time.md)

## Source layout

- [What belongs in sdk/](sdk-layout.md)
