package input

import (
	"cmp"
	"context"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/trace"
)

// GetContract returns the value of --contract, or the default of the local target.
func (p Preparer) GetContract(ctx context.Context) string {
	target, _ := p.Targets.findLocalTarget() // Prepare reports the errors of the target and of the flag.
	contract, _ := p.Targets.SelectContract(ctx, target, p.Options.Contract)
	return cmp.Or(contract, p.Options.Contract, fallbackContract)
}

// HashFlagSettings returns the hash of the flags that select the states of source and their verdicts. It does not read
// the file, so an invalid input has the same result as its correction.
func (p Preparer) HashFlagSettings(source Source, contract string) (withContract, withoutContract digest.Hash) {
	metadataModel, storageModel := cmp.Or(p.Disks.MetadataModel, p.Disks.Model), cmp.Or(p.Disks.StorageModel, p.Disks.Model)
	var settings []any
	if source.Suite != "" {
		settings = []any{metadataModel, storageModel} // A suite varies the models that are not set.
	} else if !source.IsTrace() {
		metadataModel, storageModel = cmp.Or(metadataModel, trace.DefaultModel), cmp.Or(storageModel, trace.DefaultModel)
		settings = []any{source.Seed, metadataModel, storageModel, p.Disks.SectorSize}
	}
	return hashSettings(append(settings, contract)...), hashSettings(settings...)
}

// HashRecordedSettings is HashFlagSettings with the flags that the trace at path was recorded with.
func HashRecordedSettings(path, contract string) (digest.Hash, error) {
	recorded, err := trace.ReadFileWithoutData(path)
	if err != nil {
		return digest.Hash{}, err
	}
	settings := []any{recorded.Workload.Seed}
	for _, server := range recorded.Servers {
		settings = append(settings, server.Name, server.Model, server.SectorSize)
	}
	return hashSettings(append(settings, contract)...), nil
}

func hashSettings(settings ...any) digest.Hash { return digest.HashBytes(codec.MustMarshal(settings)) }
