// Package schedule enumerates the schedules of a parallel program, one per class. It runs nothing itself: a [Search]
// hands out [Task] values, the caller executes each under a [Controller], and returns its [Result].
//
// # Glossary
//
//   - A step is an atomic action of one rank, with the locations that it reads, updates or writes.
//   - Two steps conflict unless they commute. Reads commute with reads, and updates with updates.
//   - A class is the set of schedules with one order of conflicting steps, so each read has one result in it.
//   - An effect is a step that a crash can expose. Classes with isomorphic orders of effects have one signature.
//   - A phase is the steps between two barriers.
//   - A block is the steps of one rank between two scheduling decisions, and a node is the state before a block.
//   - A race is two conflicting steps or blocks that nothing else orders.
//   - An idle iteration of a loop changes neither shared nor local state. It is erased from the schedule, and its
//     rank waits until another changes what it has read.
//
// # The search
//
// One algorithm, source-set DPOR with sleep sets (Abdulla et al., POPL 2014), explores all orders of blocks. In the
// unbounded search every step is a block. In the bounded search a block ends only where its rank waits or at one of
// k preemption points, so the reduction is sound under the bound k. The races of level k yield the points of level
// k+1. The two searches alternate, and the unbounded one ends both.
//
// Nodes are identified from the start of their phase, so executions that reach a barrier with equal states share all
// later nodes. Ranks that begin a phase with equal states are interchangeable until their first step.
//
// The requests that a rank sends together are searched in each order that another rank can observe: see request_order.go.
//
// A race is not reversed if that is known to make an iteration idle: see idle_reversal.go.
//
// Races that no rank can observe are not reversed: see idempotence.go and counter.go. Such a class is relaxed: its order
// is what all of its schedules have in common, so a pass holds for each, but a failure may belong to none.
package schedule
