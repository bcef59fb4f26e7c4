// Package invocation has the names by which a recorded program gets its command line back as a target.
package invocation

const (
	// ArgumentsFile is the key in trace.Workload.Files of the program's arguments. A NUL byte precedes each.
	ArgumentsFile = ".crashcut-arguments"
	// ResumeVariable holds the state of a target that has executed itself again with those arguments.
	ResumeVariable = "CRASHCUT_RESUMED_TARGET"
	// ProbeVariable holds the path of a trace. The program then prints ProbePrefix and a digest of its check's behavior on it.
	ProbeVariable, ProbePrefix = "CRASHCUT_PROBED_TRACE", "crashcut-probe "
)
