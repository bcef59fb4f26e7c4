package analysis

import (
	"context"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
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
