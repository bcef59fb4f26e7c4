package ledger

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// applyLeaderships applies one command per element of ids at consecutive revisions, and returns the observation after each.
func applyLeaderships(l *Ledger, ids ...string) (observations []api.LedgerObservation) {
	for _, id := range ids {
		l.Apply(l.Revision+1, Command{Release: LatestRelease, LeadershipID: id})
		observations = append(observations, api.LedgerObservation{Revision: l.Revision, ProposerID: l.GetLatestLeadershipID()})
	}
	return observations
}

func TestOnlyObservationsAfterACopyDivergeFromIt(t *testing.T) {
	ids := []string{"", "", "a", "a", "", "b", "a", "c", "c"}
	observations := applyLeaderships(New(), ids...)
	for copiedCount := range len(ids) + 1 {
		original := New()
		applyLeaderships(original, ids[:copiedCount]...)
		copied := requireValue(Restore(requireValue(original.Capture()())))
		copied.Apply(copied.Revision+2, Command{Release: LatestRelease, LeadershipID: "x"}) // An election takes one index.
		applyLeaderships(copied, "x", "x", "x", "y", "y", "y", "z", "z")
		for index, observed := range observations {
			if actual, expected := copied.HasDivergedFrom(observed), index >= copiedCount && observed.ProposerID != ""; actual != expected {
				t.Errorf("HasDivergedFrom(%+v) is %t for a copy at revision %d, expected %t", observed, actual, copiedCount, expected)
			}
		}
	}
}

func TestForgottenLeadershipAndLaterRevisionProveNoDivergence(t *testing.T) {
	l := New()
	observations := []api.LedgerObservation{{Revision: 1 << 40, ProposerID: "later"}}
	for index := range maximumLeadershipCount + 10 {
		observations = append(observations, applyLeaderships(l, fmt.Sprint(index), fmt.Sprint(index))...)
	}
	for _, observed := range observations {
		if l.HasDivergedFrom(observed) {
			t.Fatalf("the ledger has diverged from %+v of its own history", observed)
		}
	}
	if len(l.Leaderships) != maximumLeadershipCount {
		t.Errorf("the ledger has %d leaderships, expected %d", len(l.Leaderships), maximumLeadershipCount)
	}
}
