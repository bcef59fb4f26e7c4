package fault_test

import (
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/test/fault/history"
	"lakemoor.example/crashcut/test/mutants/overlay"
)

// brokenBuilds are defects of the coordinator that only a fault reveals.
var brokenBuilds = []struct {
	name      string
	edits     []overlay.Edit
	faultName string
	// expected has the promises of which one must be violated. The run stops at its first violation.
	expected []history.Promise
}{
	{
		"reads without a quorum",
		[]overlay.Edit{
			{
				// A coordinator that has once led answers from its own state.
				File:     "internal/cluster/coordinator/server.go",
				Function: "synchronizeLedger",
				Old:      "replica := s.replica.Load()",
				New:      "if s.hasLed.Load() || s.requireLeadership() == nil { s.hasLed.Store(true); return nil }; replica := s.replica.Load()",
			},
			{
				File: "internal/cluster/coordinator/server.go", Old: "hasSynchronized atomic.Bool", New: "hasSynchronized, hasLed atomic.Bool",
			},
			ignoreRollbacks,
		},
		"depose-leader",
		[]history.Promise{history.Linearizability, history.Durability},
	},
	{"votes with an empty disk", []overlay.Edit{{
		File: "internal/cluster/replication/recovery.go", Function: "evaluatePeerReports",
		Old: "len(reporters)+waivedCount < len(n.members)-1", New: "len(reporters)+waivedCount == 0",
	}, {
		File: "internal/cluster/replication/recovery.go", Function: "evaluatePeerReports",
		Old: "n.countIntactDisks(reporters) <= len(n.members)/2", New: "false",
	}, ignoreRollbacks}, "wipe-disk", []history.Promise{history.Durability, history.Linearizability, history.Authorization}},
	{"drops what it refuses", []overlay.Edit{{
		File: "internal/cluster/ledger/submit.go", Function: "addJob", Old: "return refusal", New: "return nil",
	}}, "overload", []history.Promise{history.Durability}},
}

// ignoreRollbacks keeps a broken build from stopping itself before a client has seen its loss.
var ignoreRollbacks = overlay.Edit{
	File: "internal/cluster/coordinator/rollback.go", Function: "recordRollback", Old: `description != ""`, New: "false",
}

// testBrokenBuilds requires that the checker finds each of brokenBuilds.
func testBrokenBuilds(t *testing.T) {
	for index, broken := range brokenBuilds {
		t.Run(broken.name, func(t *testing.T) {
			if testing.Short() && index > 0 {
				t.Skip("each build takes seconds")
			}
			scenario := newScenario(t, broken.faultName, broken.faultName, broken.faultName)
			scenario.Night, scenario.Program = scenario.Night.Select(quickWorkloads), filepath.Join(t.TempDir(), "crashcut")
			// A stale read can first show a resumed job as cancelled. The run must still violate one of broken.expected.
			scenario.NonfatalPromise = history.Resumption
			if err := overlay.Build(t.Context(), "./cmd/crashcut", broken.edits, scenario.Program); err != nil {
				t.Fatal(err)
			}
			requireViolation(t, runScenario(t, scenario), broken.expected...)
		})
	}
}
