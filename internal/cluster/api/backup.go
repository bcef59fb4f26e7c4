package api

// GetSnapshot returns a ledger that has all that was committed before the call.
var GetSnapshot = Method[Empty, Snapshot]{Name: "get-snapshot"}

// Snapshot is an encoded ledger after the log entry with Term and Index.
type Snapshot struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	Data  []byte `json:"data"`
	// Rollback, unless empty, describes the proof that Data lacks acknowledged changes.
	Rollback string `json:"rollback,omitempty"`
}
