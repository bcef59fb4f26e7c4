package mutants

import "testing"

func TestMoveIsRacedInEachPlacement(t *testing.T) {
	t.Parallel()
	runCheck(t, exitFailed, "--target", buildMutant(t, "move-unlocks-early"), workloadDirectory+"/races/placed_move.star")
}
