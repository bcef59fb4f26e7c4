// Package recorder runs one execution of a job, with its faults, and traces it. Package sdk/record exports the part that a
// target calls.
//
// Record runs all ranks as coroutines and delivers one message at a time, in the order of a
// seeded virtual clock, so equal programs, servers and seeds give equal traces.
package recorder

import (
	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/trace"
)

// The trace types that a recording fills in.
type (
	// Trace is one recorded execution.
	Trace = trace.Trace
	// Server describes the disk of one server.
	Server = trace.Server
	// Call is one successful call of a client.
	Call = trace.Call
	// Site is a source line.
	Site = trace.Site
	// Rank is one member of a parallel job.
	Rank = instrument.Rank
)

// MaximumRankCount limits the ranks of one job.
const MaximumRankCount = 2048
