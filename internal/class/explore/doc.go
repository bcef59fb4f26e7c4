// Package explore runs a target's recovery and oracle once for all crash states at the same time,
// and returns the classes that do not pass.
//
// The method is stateless model checking with lazy nondeterministic choice: the target's real code runs on
// concrete values, a read with several possible results picks one, and the code is re-executed from its start
// for the next. As in symbolic execution, each run has a path condition, and a solver prunes infeasible
// branches. Function summaries (queries) and state merging (guarded writes) keep the number of runs near
// the number of reads, instead of their product.
//
// # Glossary
//
// Package guard defines pair, guard and class.
//
//   - A task is one call of a phase's function. A run is one execution of a task or a query.
//   - A decision is a read with several possible results. The path of a run is the conjunction of the guards of
//     its decisions. The run proves its result for every pair on its path.
//   - A leaf is a class in which a task returns a failure or exceeds a limit. A pair passes if no leaf covers it.
//   - A query is a read-only function that is explored once, without its caller's path. Its runs are merged by
//     result, so the caller makes one decision. An element is a query with an index, such as a sector's read.
//   - A shard is a fixed fraction of the independent tasks. A part is work that an exploration has left to another: tasks,
//     indexes of a ForEach, or classes of one function. Both repeat the phases that are not independent.
//
// # Stages
//
//  1. Tasks run one at a time in production order, each under the condition on which it was spawned (explorer.go).
//  2. Package branch enumerates a task's paths depth first, and package lazydisk supplies the possible results
//     of each disk call (function.go).
//  3. Queries are cached until something that they read is written (query.go, element.go, query_cache.go).
//     The sectors of one write share the solver's work (sector_template.go, index_template.go).
//  4. When a task ends, its writes, spawns and errors are published, each guarded by the union of the paths
//     that made it (leaves.go).
//  5. A function with more paths than its budget gives up the rest, which become a leaf with a limit (budget.go).
//     It first runs those on which few operations are lost (loss_search.go). A later exploration with a higher
//     budget can take up such a leaf (continuation.go). The whole exploration has a quota of work (work_quota.go).
//  6. An exploration extrapolates its work (work.go), and defers what exceeds its budget to parts (deferral.go, part.go):
//     tasks (round.go), indexes (for_each.go), open branches (path_split.go) or a symbolic run (symbolic_split.go).
//
// [ImageJudge] runs the same code on one concrete image, where only the cut is left to decide. The explicit
// engine uses it.
//
// # Example
//
// A server overwrites two sectors of "o" with "n", syncs the file and reports success:
//
//	      ┌→ sector0 ─┐
//	write ┤           ├→ fsync → mark
//	      └→ sector1 ─┘
//
// A task that reads both sectors, and requires them to be equal, runs four times:
//
//	n n    sector0 & sector1      passes
//	n o    sector0 & !sector1     fails
//	o n    !sector0 & sector1     fails
//	o o    !sector0 & !sector1    passes
//
// The two failing paths form one leaf. With n sectors that takes 2^n runs. If the task instead asks AreAllEqual
// for "all new" and then for "all old", each sector is an element of two runs, and the task has three:
//
//	new    sector0 & sector1      passes
//	old    !sector0 & !sector1    passes
//	torn   neither of these       fails
//
// That is the same leaf from 2n + 3 runs. testdata/five_nodes.txt runs these and further cases.
package explore
