package explicit

import (
	"context"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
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
	encoded, err := job.ReadBlob(ctx, environment, unit.Blobs[0])
	if err == nil {
		err = codec.Unmarshal(encoded, &t.secondCrashes)
	}
	if err != nil {
		return fmt.Errorf("read the second crashes in blob %s: %w", unit.Blobs[0], err)
	}
	return nil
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
