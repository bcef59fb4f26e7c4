package explain

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/test/graphtest"
)

// A unit replays the samples for no paths during its exploration, and later only the rest.
func TestSamplesStartWithThoseForNoPaths(t *testing.T) {
	graphtest.RunOnVectors(t, 1000, func(t *testing.T, _ int, graph *persistence.Graph, _ []persistence.Set) {
		table := guard.NewTable(graph)
		early := SelectSamples(table, nil, 0, 1)
		all := SelectSamples(table, []guard.Guard{guard.True}, 0, 1)
		if len(early) == 0 || len(all) < len(early) || !slices.EqualFunc(early, all[:len(early)], slices.Equal) {
			t.Errorf("the samples are %v; expected them to start with %v", all, early)
		}
	})
}
