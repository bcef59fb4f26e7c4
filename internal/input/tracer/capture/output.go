//go:build amd64 || arm64

package capture

import (
	"bytes"
	"regexp"

	"lakemoor.example/crashcut/internal/model/trace"
)

// launcherPattern matches the programs of MPICH and Open MPI that start ranks and forward their output.
var launcherPattern = regexp.MustCompile(
	`^(mpiexec|mpirun|hydra_pmi_proxy|[op]rterun|[op]rted|prte)(\.(hydra|gforker|mpich|openmpi))?$`)

// declareOutput handles a write to target, which is not a traced file.
func (c *call) declareOutput(target operand, readData func(length int64) []byte) {
	target.absolutePath = "/dev/stdout" // Each run has another terminal, and other pipes.
	if target.getKey() == c.output {
		c.declareStep(trace.Mark, target, func(length int64) { c.addOutput(readData(length)) })
	} else if c.isRankOutput[target.getKey()] {
		c.awaitsLauncher = true
		c.declareStep(trace.Mark, target, func(length int64) {
			c.addRecord(RankOutputRecord, target.getKey(), trace.Event{Op: trace.Mark, Data: readData(length)})
		})
	}
}

// addOutput records data that c has written to the standard output.
func (c *call) addOutput(data []byte) {
	p, kind := c.task.process, EventRecord
	spliced := p.splicedOutput
	p.splicedOutput = nil
	if length := min(len(data), len(spliced)); bytes.Equal(data[:length], spliced[:length]) {
		data, p.splicedOutput = data[length:], spliced[length:]
	}
	if launcherPattern.MatchString(p.program) {
		kind = LauncherOutputRecord
	}
	if len(data) > 0 {
		c.addRecord(kind, c.output, trace.Event{Op: trace.Mark, Data: data})
	}
}

// decodeVmsplice handles a vmsplice to the standard output. It fails only because that is a terminal here, so its
// buffer counts as printed, and a write with which the program falls back does not.
func decodeVmsplice(c *call) {
	const maxPipeSize = 1 << 20
	if c.findOperand(firstDescriptor).getKey() == c.output {
		data := c.readBuffers(maxPipeSize)
		c.task.process.splicedOutput = nil
		c.addOutput(data)
		c.task.process.splicedOutput = data
	}
}
