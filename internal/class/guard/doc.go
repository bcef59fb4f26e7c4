// Package guard represents sets of crashes as Boolean formulas over the nodes of the persistence
// graph, and decides whether such a set is empty. In the literature's terms, it is a hash-consed
// and-inverter graph with a solver for satisfiability modulo a partial order.
//
// # Glossary
//
//   - A node is an event, or the persistence of one micro-operation. An edge a → b means that b implies a.
//   - A cut is the set of events that ran before the crash, and a state the set of micro-operations that persisted.
//   - A pair is a cut together with a state that it permits: a down-closed set of nodes, or order ideal.
//   - A node is in if the pair contains it, and otherwise out. A literal states one of the two, and a cube is a
//     conjunction of literals.
//   - A guard is a formula over literals. Its class is the set of the pairs that satisfy it.
//   - A term is the stored form of a literal or a conjunction. A disjunction is a negated conjunction of negations.
//   - A chain is a totally ordered sequence of nodes. The graph assigns each node to one, and a pair contains a
//     prefix of each.
//   - The window of a formula is a node that all its pairs contain, and one that none does.
//
// A formula has a meaning only on pairs, so every operation may use the order: if a precedes b, then
// "a and b" is "b", and "b and not a" is False.
//
// # Example
//
// A server overwrites two sectors, syncs the file and reports success:
//
//	      ┌→ sector0 ─┐
//	write ┤           ├→ fsync → mark
//	      └→ sector1 ─┘
//
// Of the 32 subsets of these five nodes, 7 are pairs: the empty set, write with any of the 4 subsets of the
// sectors, all up to fsync, and all. They have 4 distinct states.
//
//	the file is new                   sector0 & sector1
//	the file is torn                  (sector0 & !sector1) | (!sector0 & sector1)
//	not new, although reported        mark & !(sector0 & sector1), which is unsatisfiable
//	new and synced                    sector0 & sector1 & fsync, which And reduces to fsync
//
// testdata/five_nodes.txt runs these and further cases.
//
// # Procedures
//
// [Table.And] and [Table.Or] only drop the literals that others imply. Four procedures do more. Each has a
// budget in steps, never in time, so that its result is the same on every machine.
//
//   - Backtracking search (DPLL without learning, solver.go) runs first in [Solver.Solve]. It propagates literals
//     along the edges, and tries the operands of each pending disjunction. It decides nearly all formulas.
//   - Conflict-driven clause learning (CDCL, cdcl.go) follows after 2,000 steps. It works on the terms that the
//     formula requires, and asks the order for reasons lazily, as an SMT solver asks a theory.
//   - Bisection (bisection.go) interrupts that if it takes long, and a sync, a barrier or the median node halves the formula.
//   - Binary decision diagrams (bdd.go) run in [Table.Simplify], [Table.Union] and [Table.Intersect]. They are
//     canonical on pairs, and turn a union of 900 intervals of one chain into one literal. A formula over many
//     chains has no small diagram, and stays as it is.
//
// [PathSolver] serves a symbolic execution by clause learning alone, which keeps its trail along the path.
//
// [Table.ProjectOntoStates] quantifies the cut existentially, because reports count states and not pairs.
package guard
