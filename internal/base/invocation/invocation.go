// Package invocation has the names by which a recorded program gets its command line back as a target.
package invocation

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const (
	// ArgumentsFile is the key in trace.Workload.Files of the program's arguments. A NUL byte precedes each.
	ArgumentsFile = ".crashcut-arguments"
	// ProbeFile is the key of the digest, if the program may read a local directory.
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

// probeTimeout limits one run of RunProbe.
var probeTimeout = 5 * time.Minute

// RunProbe adds ProbeVariable to command.Env and runs it. It returns the digest, which is empty after a failure, and the earlier output.
// It returns an error only after probeTimeout.
func RunProbe(command *exec.Cmd, tracePath string) (digest string, output []byte, err error) {
	var buffer bytes.Buffer
	command.Env = append(slices.Clip(command.Env), ProbeVariable+"="+tracePath)
	command.Stdout, command.Stderr, command.WaitDelay = &buffer, &buffer, time.Second // A child may keep the output open.
	if err := command.Start(); err != nil {
		return "", []byte(err.Error()), nil
	}
	timer := time.AfterFunc(probeTimeout, func() { _ = command.Process.Kill() }) // It may have ended.
	_ = command.Wait()                                                           // A failure prints no digest.
	if !timer.Stop() {
		const format = "the program's restart did not finish its sample of crash states within %v; it must return in every state\n%.1000s"
		return "", nil, fmt.Errorf(format, probeTimeout, &buffer)
	}
	output, rest, _ := bytes.Cut(buffer.Bytes(), []byte(ProbePrefix))
	if digest, _, _ = strings.Cut(string(rest), "\n"); digest != "" {
		output = bytes.Replace(output, []byte(ProbeStartLine), nil, 1)
	}
	return digest, bytes.TrimSpace(output), nil
}
