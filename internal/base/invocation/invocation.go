// Package invocation has the names by which a recorded program gets its command line back as a target.
package invocation

import (
	"bytes"
	"os/exec"
	"slices"
	"strings"
)

const (
	// ArgumentsFile is the key in trace.Workload.Files of the program's arguments. A NUL byte precedes each.
	ArgumentsFile = ".crashcut-arguments"
	// ProbeFile is the key of the first word of the digest, if the program may read a local directory.
	ProbeFile = ".crashcut-probe"
	// ProbeStartLine precedes the output of the check in that of a probe.
	ProbeStartLine = "the restart begins\n"
	// ResumeVariable holds the state of a target that has executed itself again with those arguments.
	ResumeVariable = "CRASHCUT_RESUMED_TARGET"
	// ProbeVariable holds the path of a trace. The program then prints ProbePrefix and a digest of its check's behavior on it.
	ProbeVariable = "CRASHCUT_PROBED_TRACE"
	// ProbePrefix separates that digest from the output of the program.
	ProbePrefix = "crashcut-probe "
)

// RunProbe adds ProbeVariable to command.Env and runs it. It returns the digest, which is empty after a failure, and the earlier output.
func RunProbe(command *exec.Cmd, tracePath string) (digest string, output []byte) {
	command.Env = append(slices.Clip(command.Env), ProbeVariable+"="+tracePath)
	output, _ = command.CombinedOutput()
	output, rest, _ := bytes.Cut(output, []byte(ProbePrefix))
	if digest, _, _ = strings.Cut(string(rest), "\n"); digest != "" {
		output = bytes.Replace(output, []byte(ProbeStartLine), nil, 1)
	}
	return digest, bytes.TrimSpace(output)
}
