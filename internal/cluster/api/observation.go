package api

// LedgerObservation is a committed revision of the ledger, as one leader has reported it.
type LedgerObservation struct {
	// LeadershipID is drawn at random at each election, because two histories can have the same terms.
	LeadershipID string `json:"leadership_id"`
	Revision     uint64 `json:"revision"`
	// ProposerID is the LeadershipID under which Revision was proposed. It is empty before engine version 8.
	ProposerID string `json:"proposer_id,omitempty"`
}

// CompareLedger takes the caller's latest observation, and returns the leader's. If the argument proves that the ledger
// has lost committed revisions, the cluster stops serving jobs.
var CompareLedger = Method[LedgerObservation, LedgerObservation]{Name: "compare-ledger", RequestLimit: 1 << 10}
