// Package secondcrash evaluates all pairs of crashes of a script at once: any first crash, restart, any crash during or
// after it, restart again, and check.
//
// The first crashes are those of a graph, either a contract graph or that of a recorded execution. The second crash is
// always one that the file system's contract permits, in any placement. It is described by variables, which are nodes
// that this package appends to the graph:
//
//   - One chain of nodes says how many calls of restart have been executed.
//   - One free node per change to a name, a size or a sector says that the change is lost, unless it is durable.
//
// The lazy evaluator logs the changes of restart, each with the first crashes after which it is made (package changelog).
// durability.go derives the condition under which each survives. The evaluator rebuilds the files from those conditions,
// and runs restart and check on them. A failure is then one formula over both crashes.
//
// If the first crash is a kill of the job alone, the first restart reads all changes of the returned calls instead (job_kill.go).
//
// A satisfiable failure proves nothing about real servers. [Evaluation.ListCandidates] returns pairs for them to reproduce.
// See journal/symbolic-second-crashes.md.
package secondcrash
