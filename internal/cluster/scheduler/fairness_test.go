package scheduler

import (
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/job"
)

// countCompetingGrants simulates the flood scenario with two one-slot workers, in steps of 100 ms. Each unit takes
// unitSteps and has one child. It returns the grants per developer before the probe's first.
func countCompetingGrants(t *testing.T, unitSteps int, isElection func(step int) bool) (map[string]int, bool) {
	l := newTestLeader(t)
	developers, grantCounts, endSteps := map[string]string{}, map[string]int{}, map[string]int{}
	for index, developer := range []string{"ada", "bob", "cyd"} {
		developers[l.submitJob(developer, "night", 10+index).JobID] = developer
	}
	probe := l.submitJob("prober", "probe", 1)
	for step := range 3000 {
		if step == 0 || isElection(step) {
			l.SetLeading(false)
			l.SetLeading(true)
		}
		for _, name := range []string{"a", "b"} {
			state := l.getWorker(name)
			if len(state.Running) > 0 && step >= endSteps[name] {
				l.applyCommand(ledger.Command{Complete: &api.CompleteRequest{ID: state.Running[0], Result: job.Result{Children: []job.Unit{{}}}}})
				state.Running = nil
			}
			if len(state.Running) == 0 {
				if l.Scheduler.CancelRequest(l.pollUnits(name, 1)); len(state.Running) > 0 {
					if state.Running[0] == probe {
						return grantCounts, true
					}
					grantCounts[developers[state.Running[0].JobID]]++
					endSteps[name] = step + unitSteps
				}
			}
		}
		l.advanceTime(100 * time.Millisecond)
	}
	return grantCounts, false
}

func TestFairnessAcrossElections(t *testing.T) {
	for name, isElection := range map[string]func(int) bool{
		"no further election":   func(int) bool { return false },
		"one further election":  func(step int) bool { return step == 22 },
		"election every 700 ms": func(step int) bool { return step%7 == 0 },
		"election every 10 s":   func(step int) bool { return step%100 == 0 },
	} {
		for _, unitSteps := range []int{3, 100} {
			grantCounts, isProbeGranted := countCompetingGrants(t, unitSteps, isElection)
			if !isProbeGranted || max(grantCounts["ada"], grantCounts["bob"], grantCounts["cyd"]) > 1 {
				t.Errorf("%s, units of %d ms: grants %v, probe granted within 300 s: %v", name, unitSteps*100, grantCounts, isProbeGranted)
			}
		}
	}
}
