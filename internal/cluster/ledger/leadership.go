package ledger

import (
	"slices"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// maximumLeadershipCount bounds state.Leaderships to about 250 KiB.
const maximumLeadershipCount = 4096

// leadership is a sequence of consecutive commands with one Command.LeadershipID. Unlike a term, that ID is in no other history
// that has diverged before the sequence.
type leadership struct {
	ID           string `json:"id"`
	LastRevision uint64 `json:"last_revision"`
}

// HasLeadershipIDs reports whether all coordinators of a cluster with r apply Command.LeadershipID.
func (r Release) HasLeadershipIDs() bool { return r.Includes(Release{EngineVersion: "8"}) }

// recordLeadership adds the command at l.Revision. One without an id counts as part of the latest leadership.
func (l *Ledger) recordLeadership(id string) {
	if id != "" && id != l.GetLatestLeadershipID() {
		l.Leaderships = append(l.Leaderships[max(0, len(l.Leaderships)+1-maximumLeadershipCount):], leadership{ID: id})
	}
	if count := len(l.Leaderships); count > 0 {
		l.Leaderships[count-1].LastRevision = l.Revision
	}
}

// GetLatestLeadershipID returns the api.LedgerObservation.ProposerID of l.Revision.
func (l *Ledger) GetLatestLeadershipID() string {
	if len(l.Leaderships) == 0 {
		return ""
	}
	return l.Leaderships[len(l.Leaderships)-1].ID
}

// HasDivergedFrom reports whether l has reached the revision of observed without the command that observed names.
func (l *Ledger) HasDivergedFrom(observed api.LedgerObservation) bool {
	mayBeForgotten := len(l.Leaderships) == maximumLeadershipCount && observed.Revision < l.Leaderships[0].LastRevision
	return observed.ProposerID != "" && observed.Revision <= l.Revision && !mayBeForgotten &&
		!slices.ContainsFunc(l.Leaderships, func(known leadership) bool {
			return known.ID == observed.ProposerID && known.LastRevision >= observed.Revision
		})
}
