package input

import (
	"cmp"
	"context"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/script"
)

// Identity is what the versions of one input have in common.
type Identity struct {
	// Settings is the hash of what selects the states and their verdicts, other than the code and the target.
	Settings digest.Hash
	// FormerSettings is the hash of the flags as they were spelled, which the jobs of ledger version 3 have.
	FormerSettings digest.Hash
	// CheckHash is that of the job's report.Configuration, or the name of a suite.
	CheckHash string
}

func (p Preparer) listFlagSettings(source Source) []any {
	metadataModel, storageModel := cmp.Or(p.Disks.MetadataModel, p.Disks.Model), cmp.Or(p.Disks.StorageModel, p.Disks.Model)
	switch {
	case source.Suite != "":
		return []any{metadataModel, storageModel} // A suite varies the models that are not set.
	case source.IsWorkload():
		return []any{source.Seed, cmp.Or(metadataModel, trace.DefaultModel), cmp.Or(storageModel, trace.DefaultModel), p.Disks.SectorSize}
	default:
		return nil
	}
}

// HashFlagSettings returns the hash of the part of Identity.Settings that depends on neither the file nor the target.
func (p Preparer) HashFlagSettings(source Source) digest.Hash {
	return digest.HashBytes(codec.MustMarshal(p.listFlagSettings(source)))
}

// IdentifySource returns the identity of source, for which Prepare has returned spec.
func (p Preparer) IdentifySource(ctx context.Context, source Source, spec job.Spec) (_ Identity, err error) {
	recorded := &trace.Trace{}
	settings := p.listFlagSettings(source)
	formerSettings := []any{p.Options.Contract, source.Seed, p.Disks}
	switch {
	case source.Suite != "":
	case source.IsWorkload():
		if recorded.Workload, err = script.ReadSource(ctx, source.Path); err != nil {
			return Identity{}, err
		}
	default:
		if recorded, err = trace.ReadFileWithoutData(source.Path); err != nil {
			return Identity{}, err
		}
		settings = []any{recorded.Workload.Seed}
		for _, server := range recorded.Servers {
			settings = append(settings, server.Name, server.Model, server.SectorSize)
		}
		if getExtension(source.Path) == TraceExtension {
			formerSettings = []any{p.Options.Contract, recorded.Workload.Seed, recorded.Servers}
		}
	}
	return Identity{
		Settings:       digest.HashBytes(codec.MustMarshal(append(settings, spec.Options.Contract))),
		FormerSettings: digest.HashBytes(codec.MustMarshal(formerSettings)),
		CheckHash:      cmp.Or(source.Suite, analysis.SummarizeInputs(recorded, spec).Configuration.CheckHash),
	}, nil
}
