// Package judge selects the executions that a job explores, and covers all others.
//
// A [SchedulePlan] covers the program in all its schedules and placements. For each class of the schedule search it
// evaluates the contract graph once, confirms the failures on real servers, and retains the executions that have them.
// A [RacePlan] judges the file system's layer on the races, and retains those that fail. A [Plan] runs the two side by side.
// All three are state machines without I/O (see package step). An [Evaluator] computes their steps, and records the result.
//
// The result of a SchedulePlan is defined by one sequential loop: take the first Item of its queue, evaluate it, and add
// its Outcome. An Outcome is a function of its Item and of the known causes, so later items may be evaluated in advance.
// The loop repeats such an evaluation if it has used causes that have changed since. See journal/confirmation.md.
package judge
