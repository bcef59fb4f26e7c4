package record

import (
	"sync"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/trace"
)

// ExecutablePath names the running build, even if a newer one has replaced its file.
const ExecutablePath = "/proc/self/exe"

var hashExecutable = sync.OnceValues(func() (digest.Hash, error) { return digest.HashFile(ExecutablePath) })

// WriteTrace writes a trace file that names the running executable as its target.
func WriteTrace(path string, recorded *Trace, furtherExecutions ...*Trace) error {
	targetHash, err := hashExecutable()
	if err != nil {
		return err
	}
	recorded.Target = targetHash.String()
	return trace.WriteFile(path, append([]*Trace{recorded}, furtherExecutions...)...)
}
