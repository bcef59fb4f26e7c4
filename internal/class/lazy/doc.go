// Package lazy evaluates a Starlark function once for all crash states, by symbolic execution with
// state merging. The stock interpreter defines the result: in each state, the function fails here if and
// only if it fails there, apart from the assumption of package checksum.
//
// A value is a stock value, or one of these, which stand for a different value in different states:
//
//	choice      values with the conditions that select them; a lazy boolean is a choice
//	number      an integer in the order encoding: one condition "at least v" per value v
//	text        bytes or a string: spans of sectors, each with a few variants, cut to a number
//	list, table a list, dict or set whose entries each have a condition of presence
//	digest      a function of the checksum of a text
//	thunk       a computation that cannot fail, and runs only if its result is observed; a sum with many values is one
//
// A flow is the set of states that execute the current statement. A condition that the solver finds to
// go both ways forks the flow, and the flows merge again where the syntax joins them. Local variables
// are copied at a fork and merged at the join; a write to a list, table or captured variable is guarded by
// its flow. Nothing runs twice, so n independent conditions cost n forks and not 2^n runs. The flows that leave a loop
// merge as a decisionList, so a function of the result of a scan has a condition of linear size.
//
// Every operation has a general form, which forks until its operands are concrete and calls the stock
// implementation. The lazy forms of the common operations only avoid those forks. A flow that needs too
// many is abandoned, and its states are left to the stock interpreter.
package lazy
