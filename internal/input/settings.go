package input

import (
	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/trace"
)

// HashSettings returns the hash of what selects the states of source and their verdicts, other than its code and the target.
func (p Preparer) HashSettings(source Source) (digest.Hash, error) {
	settings := []any{p.Options.Contract, source.Seed, p.Disks}
	if getExtension(source.Path) == TraceExtension {
		recorded, err := trace.ReadFileWithoutData(source.Path)
		if err != nil {
			return digest.Hash{}, err
		}
		settings = []any{p.Options.Contract, recorded.Workload.Seed, recorded.Servers}
	}
	return digest.HashBytes(codec.MustMarshal(settings)), nil
}
