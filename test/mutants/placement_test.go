package mutants

import (
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestMoveIsRacedInEachPlacement(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	runCheck(t, exitFailed, "--target", buildMutant(t, "move-unlocks-early"), workloadDirectory+"/races/placed_move.star")
}
