package job

import (
	"strings"
	"testing"
)

func TestUnitWithUnknownFieldIsRefused(t *testing.T) {
	type earlierArguments struct{ Ranges []struct{ Start int } }
	type laterRange struct{ Start, Stride int }
	type laterArguments struct{ Ranges []laterRange }
	unit := Kind[laterArguments]("range").NewUnit(laterArguments{[]laterRange{{1, 2}}})
	if _, err := Kind[earlierArguments]("range").DecodeArguments(unit); err == nil || !strings.Contains(err.Error(), "unknown field") {
		t.Errorf("DecodeArguments returned %v, expected an error for the field Stride", err)
	}
}
