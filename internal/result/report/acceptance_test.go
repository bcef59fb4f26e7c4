package report

import (
	"math/big"
	"testing"
)

func TestBoundAcceptanceNeedsTheSameCodeOrTheSameDamage(t *testing.T) {
	getAcceptance := func(target, crashedServer string, failedCount int64) Acceptance {
		summary := Summary{Configuration: Configuration{Target: target}}
		return summary.GetAcceptance(Finding{
			ID: "0123456789ab", Layer: "filesystem", FailedStates: NewCount(big.NewInt(failedCount)), CrashedServers: []string{crashedServer},
		})
	}
	entryID := getAcceptance("a", "storage3", 10).ID
	for name, test := range map[string]struct {
		acceptance Acceptance
		entryID    string
		isExpected bool
	}{
		"same build":       {getAcceptance("a", "storage4", 20), entryID, true},
		"same damage":      {getAcceptance("b", "storage3", 10), entryID, true},
		"more states":      {getAcceptance("b", "storage3", 20), entryID, false},
		"other server":     {getAcceptance("b", "storage5", 10), entryID, false},
		"finding ID":       {getAcceptance("a", "storage3", 10), "0123456789ab", false},
		"uncounted states": {getAcceptance("b", "storage3", 0), getAcceptance("a", "storage3", 0).ID, false},
	} {
		if test.acceptance.IsNamedBy(test.entryID) != test.isExpected {
			t.Errorf("%s: IsNamedBy(%s) for %+v is not %t", name, test.entryID, test.acceptance, test.isExpected)
		}
	}
}
