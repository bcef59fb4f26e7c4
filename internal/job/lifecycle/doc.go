// Package lifecycle evaluates what follows a crash in production: the real recovery entry point,
// the start of the servers, their use, and a second crash during any of these.
//
// The writes of a recovery depend on the first crash, so they are not nodes of the first graph. The
// package therefore works on representatives, in four steps:
//
//  1. Candidates are a few crashes per disk call site of the trace, and one per path through a recovery task.
//  2. Each candidate is recovered as a whole image. Its features are the sites at which Recover writes,
//     and whatever a task.Scenario lists. A candidate with a new feature is a representative.
//  3. The recovery and the scenario of a representative are recorded as a second trace, whose setup is the crashed image.
//  4. The class engine evaluates every crash state of that trace.
//
// Each step is deterministic, and is bounded by a budget of graph nodes.
//
// A scenario that belongs to the workload, such as a script's restart, replaces steps 1 and 2. The class engine finds
// the first crashes after which it makes each change, and members of these classes are its representatives
// (class_search.go). A class that a budget leaves out is unexplorable. Where the ranks are independent, each state of a rank
// is searched once (rank_groups.go), and their first crashes are explored in groups too (rank_exploration.go).
//
// The package also continues a check past its known failures, to find those that they hide (masked.go).
package lifecycle
