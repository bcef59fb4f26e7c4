package record

import (
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/trace"
)

// ExecutablePath names the running build, even if a newer one has replaced its file.
const ExecutablePath = "/proc/self/exe"

// WriteTrace writes a trace file that names the running executable as its target.
func WriteTrace(path string, recorded *Trace) error {
	targetHash, err := digest.HashFile(ExecutablePath)
	if err != nil {
		return err
	}
	recorded.Target = targetHash.String()
	return trace.WriteFile(path, recorded)
}
