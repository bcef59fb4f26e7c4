package explicit

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// SecondCrashesArtifact names the blob with the SecondCrashes of an execution, unless they are zero. It is the only blob of each unit.
const SecondCrashesArtifact = "second-crashes"

// SecondCrashes replaces the verdicts of states whose first crashes pass.
type SecondCrashes struct {
	Witnesses []RestartWitness
	// Limit, unless nil, applies to all other such states.
	Limit *task.LimitError
	// Assumptions exclude all first crashes that fail in the class engine, whose findings may divide them differently.
	Assumptions []string
}

// RestartWitness is the first crash of a finding of a restart.
type RestartWitness struct {
	FindingID string
	Crash     persistence.Set
}

// ExceedsStateBudget reports whether a job judges only a sample of the states of g, and so cannot pass.
func ExceedsStateBudget(g *persistence.Graph, options job.Options) bool {
	return !getLimits(g, options).coversStates(countTotal(g))
}

func (t *tally) loadSecondCrashes(ctx context.Context, unit job.Unit, environment job.Environment) error {
	if len(unit.Blobs) == 0 {
		return nil
	}
	return job.DecodeBlob(ctx, environment, unit.Blobs[0], &t.secondCrashes)
}

// findRestartWitness returns the first witness with the persist nodes of state, or nil.
func (t *tally) findRestartWitness(state persistence.Set) *RestartWitness {
	for index, witness := range t.secondCrashes.Witnesses {
		persisted := slices.Clone(witness.Crash)
		if persisted.Intersect(t.persistSet); slices.Equal(persisted, state) {
			return &t.secondCrashes.Witnesses[index]
		}
	}
	return nil
}
