package analysis

import (
	"cmp"
	"context"
	"maps"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
)

// passedScenarios is a unit's copy of the protocol.PassedScenarios that all jobs of a build share. Concurrent stores can lose
// an element, which then runs again.
type passedScenarios struct {
	ctx   context.Context
	table job.Table
	// keys is empty if the job shares nothing.
	keys  []digest.Hash
	known protocol.PassedScenarios
}

func loadPassedScenarios(ctx context.Context, spec job.Spec, table job.Table) *passedScenarios {
	p := &passedScenarios{ctx: ctx, table: table, known: protocol.PassedScenarios{}}
	if spec.IsHermetic() && !spec.Options.DisableSharedTable {
		p.keys = []digest.Hash{digest.HashBytes(slices.Concat([]byte("crashcut-passed-scenarios 1"), spec.Target[:]))}
		p.fetchKnown()
	}
	return p
}

func (p *passedScenarios) fetchKnown() {
	var stored protocol.PassedScenarios
	if value := p.table.Exchange(p.ctx, job.TableRequest{Keys: p.keys, IsPerBuild: true})[0]; codec.Unmarshal(value, &stored) == nil {
		maps.Copy(p.known, stored)
	}
}

// takeAdded stores *added and clears it, because the rest of a result must not depend on the table.
func (p *passedScenarios) takeAdded(added *protocol.PassedScenarios) {
	if maps.Copy(p.known, *added); len(*added) > 0 && len(p.keys) > 0 {
		p.fetchKnown()
		p.table.Exchange(p.ctx, job.TableRequest{StoredKeys: p.keys, StoredValues: [][]byte{codec.MustMarshal(p.known)}, IsPerBuild: true})
	}
	*added = nil
}

// PassSharedScenarios is a job.Executor for the script of spec. It runs the scenarios of an empty workload with the same disks and
// seed, and has no result but the passes that it adds to the table.
func PassSharedScenarios(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment) (job.Result, error) {
	source, err := recording.ReadScript(ctx, environment, spec.Trace)
	if err != nil {
		return job.Result{}, err
	}
	model := cmp.Or(source.Disks.Model, trace.DefaultModel)
	empty := suite.Workload{Name: "empty", Script: suite.EmptyScript, Seed: source.Seed, Disks: suite.Disks{
		MetadataModel: cmp.Or(source.Disks.MetadataModel, model), StorageModel: cmp.Or(source.Disks.StorageModel, model),
		SectorSize: cmp.Or(source.Disks.SectorSize, trace.PageSize),
	}}
	request := protocol.RecordRequest{Workload: empty.GetSource(), Servers: empty.ListServers()}
	request.Workload.ExecutionLimit = 1
	if spec.Trace, err = recordInTarget(ctx, spec, environment, request); err != nil {
		return job.Result{}, err
	}
	return executeClassUnit(ctx, spec, unit, environment, func(u *classUnit) (job.Result, error) {
		_, err := u.requestLifecycle(protocol.LifecycleRequest{RunBudget: spec.Options.RunBudget, HasOnlySharedScenarios: true})
		return job.Result{}, err
	})
}

// recordInTarget stores the trace of request, whose OutputPath it sets.
func recordInTarget(
	ctx context.Context, spec job.Spec, environment job.Environment, request protocol.RecordRequest,
) (hash digest.Hash, err error) {
	client, err := protocol.AcquireTarget(ctx, environment, spec)
	if err != nil {
		return hash, err
	}
	defer client.Close()
	request.OutputPath = filepath.Join(client.GetDirectory(), "recorded.trace")
	if err := client.RecordWorkload(request); err != nil {
		return hash, err
	}
	content, err := job.ReadOutputFile(request.OutputPath)
	if err == nil {
		hash, err = environment.PutBlob(ctx, content)
	}
	return hash, err
}
