// Package lifecycle evaluates what follows a crash in production: the recovery,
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
// A script's restart has no representatives. Package secondcrash evaluates all its pairs of crashes, and steps 3 and 4
// reproduce the failing ones and audit a few others (script_restart.go). Where the ranks are independent, their first crashes
// are explored in groups (rank_exploration.go), and so are their pairs. job_kill.go adds the pairs that begin with a kill of the job alone.
//
// The package also continues a check past its known failures, to find those that they hide (masked.go).
package lifecycle
