// Package invocation describes the inputs of a Go program that is the target of its own traces. The program has the
// same arguments, variables and local files while it is recorded and whenever it later runs as a target.
package invocation

import "strings"

const (
	// ArgumentsFile is the key in trace.Workload.Files of the program's arguments, in the format of EncodeList.
	ArgumentsFile = ".crashcut-arguments"
	// EnvironmentFile is its counterpart for the declared variables.
	EnvironmentFile = ".crashcut-environment"
	// ResumeVariable holds the state of a target that has executed itself again with those.
	ResumeVariable = "CRASHCUT_RESUMED_TARGET"
	// DeclarationVariable holds the JSON of a Declaration in the recorder, and in each rank until it has entered its sandbox.
	DeclarationVariable = "CRASHCUT_DECLARED_INPUTS"
)

// Declaration holds what a program may use besides its arguments and the installed software.
type Declaration struct {
	// ReadablePaths are absolute, and Environment has NAME=VALUE entries.
	ReadablePaths, Environment []string
	IsSandboxDisabled          bool
	// HasStandardInput means that the standard input of `crashcut record` is a pipe, or a file with data. No rank gets it.
	HasStandardInput bool
}

// EncodeList puts a NUL byte before each of values.
func EncodeList(values []string) []byte {
	return []byte(strings.Join(append([]string{""}, values...), "\x00"))
}

// DecodeList is the inverse of EncodeList.
func DecodeList(encoded []byte) []string { return strings.Split(string(encoded), "\x00")[1:] }
