package coordinator_test

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/coordinator"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/result/report"
)

const simulatedWorkerCount = 5

func (s *simulation) startClients() {
	for index := range simulatedWorkerCount {
		w := &simulatedWorker{simulation: s, state: api.WorkerState{Name: fmt.Sprint("worker-", index), SlotCount: 1 + index%2}}
		s.workers = append(s.workers, w)
		s.repeatEvent(api.HeartbeatInterval, w.sendHeartbeat)
		s.repeatEvent(200*time.Millisecond, w.requestUnits)
	}
	s.repeatEvent(2*time.Second, s.submitJob)
	s.repeatEvent(150*time.Millisecond, s.readJobs)
}

// callLeader sends a request to a coordinator that believes that it leads, which may be a deposed one.
func (s *simulation) callLeader(source string, serve func(*simulatedCoordinator)) {
	leaders := slices.DeleteFunc(s.listHosts(), func(c *simulatedCoordinator) bool { return c.node == nil || c.state.Scheduler == nil })
	if len(leaders) == 0 {
		return
	}
	c := leaders[s.random.IntN(len(leaders))]
	s.sendMessage(source, c.address, func() {
		c.runInput(func() error {
			if c.state.Scheduler != nil {
				serve(c)
			}
			return nil
		})
	})
}

func (s *simulation) listHosts() (hosts []*simulatedCoordinator) {
	for _, address := range slices.Sorted(maps.Keys(s.hosts)) {
		hosts = append(hosts, s.hosts[address])
	}
	return hosts
}

// commitCommand proposes command until its effect arrives, and then calls finish.
func (s *simulation) commitCommand(source string, command ledger.Command, isCancelled func() bool, finish func(ledger.Effect)) {
	isFinished := false
	var attempt func()
	attempt = func() {
		if isFinished || isCancelled() {
			return
		}
		s.scheduleEvent(400*time.Millisecond, attempt)
		s.callLeader(source, func(c *simulatedCoordinator) {
			c.proposeCommand(command, func(effect ledger.Effect) {
				s.checkEffect(command, effect)
				s.sendMessage(c.address, source, func() {
					if !isFinished && !isCancelled() {
						isFinished = true
						finish(effect)
					}
				})
			})
		})
	}
	attempt()
}

func (s *simulation) checkEffect(command ledger.Command, effect ledger.Effect) {
	if s.isFaulty {
		s.counts["commit during faults"]++
	}
	if id := effect.Committed; id != nil {
		s.requireCondition(!s.committedUnits[*id], "unit %s was committed twice", id)
		s.committedUnits[*id] = true
	} else if command.Complete != nil {
		s.counts["discarded result"]++
	}
}

func isNeverCancelled() bool { return false }

func (s *simulation) submitJob() {
	if !s.isFaulty {
		return
	}
	s.submissionCount++
	name := fmt.Sprint("job-", s.submissionCount)
	// Some specs repeat, and reuse a result.
	spec := newSyntheticSpec(digest.Hash{byte(1 + s.random.IntN(2))}, 1+s.random.Int64N(20), 3, 70)
	submit := &ledger.Submit{
		Developer: fmt.Sprint("developer-", s.random.IntN(3)),
		Limits:    coordinator.DefaultLimits,
		Request: api.SubmitRequest{
			RequestKey: name, Submissions: []api.Submission{{Name: name, Spec: spec, Cost: spec.Options.StateBudget}},
		},
	}
	s.commitCommand("developer", ledger.Command{Submit: submit}, isNeverCancelled, func(effect ledger.Effect) {
		s.requireCondition(effect.Submitted[0].Error == nil, "submission of %s: %v", name, effect.Submitted[0].Error)
		s.jobIDs[name] = effect.Submitted[0].JobID
	})
}

// cancelAndResumeJob leaves the job running, however late a duplicate of the cancellation arrives.
func (s *simulation) cancelAndResumeJob() {
	id, isKnown := s.jobIDs[fmt.Sprint("job-", s.submissionCount-s.random.IntN(3))]
	if !isKnown {
		return
	}
	newCommand := func(status report.Status) ledger.Command {
		request := api.ControlRequest{JobSelection: api.JobSelection{JobIDs: []string{id}}, RequestKey: fmt.Sprint(s.random.Uint64())}
		return ledger.Command{Control: &ledger.Control{Request: request, Status: status, IsOperator: true, Limits: coordinator.DefaultLimits}}
	}
	s.commitCommand("developer", newCommand(report.Cancelled), isNeverCancelled, func(effect ledger.Effect) {
		s.requireCondition(effect.Error == nil, "cancellation of the acknowledged job %s: %v", id, effect.Error)
		s.commitCommand("developer", newCommand(report.Running), isNeverCancelled, func(ledger.Effect) {})
	})
}

// readJobs checks that any coordinator's answer includes all that any request had seen before it began.
func (s *simulation) readJobs() {
	hosts := s.listHosts()
	c, requiredRevision, earlierReports := hosts[s.random.IntN(len(hosts))], s.observedRevision, maps.Clone(s.reports)
	acknowledgedIDs := slices.Sorted(maps.Values(s.jobIDs))
	finish := func(err error) {
		if err != nil {
			return
		}
		s.counts["read"]++
		_, err = c.state.Ledger.GetJobs(api.JobQuery{JobSelection: api.JobSelection{JobIDs: acknowledgedIDs}}, "")
		s.requireCondition(err == nil, "%s lost an acknowledged job: %v", c.address, err)
		list, _ := c.state.Ledger.GetJobs(api.JobQuery{JobSelection: api.JobSelection{Developer: api.AllDevelopers}}, "")
		s.requireCondition(list.Revision >= requiredRevision, "%s answered at revision %d, after %d was seen", c.address,
			list.Revision, requiredRevision)
		for _, current := range list.Jobs {
			if earlier, isKnown := earlierReports[current.Report.JobID]; isKnown {
				regression := findRegression(earlier.Report, current.Report)
				s.requireCondition(regression == "", "job %s at %s: %s", current.Report.Name, c.address, regression)
			}
			if list.Revision >= s.observedRevision {
				s.reports[current.Report.JobID] = current
			}
		}
		s.observedRevision = max(s.observedRevision, list.Revision)
	}
	s.sendMessage("developer", c.address, func() { c.runInput(func() error { c.node.Read(finish); return nil }) })
}

type simulatedWorker struct {
	simulation  *simulation
	state       api.WorkerState
	pausedUntil time.Duration
	// requestCount identifies the lease request in flight, which is given up at requestDeadline.
	requestCount    int
	requestDeadline time.Duration
}

func (w *simulatedWorker) restartProcess() {
	w.state.Incarnation++
	w.state.Running, w.requestDeadline = nil, 0
	w.requestCount++
}

func (w *simulatedWorker) removeUnit(id api.UnitID) {
	w.state.Running = slices.DeleteFunc(slices.Clone(w.state.Running), func(running api.UnitID) bool { return running == id })
}

func (w *simulatedWorker) sendHeartbeat() {
	s, state := w.simulation, w.state
	if w.pausedUntil > s.now {
		return
	}
	s.callLeader(state.Name, func(c *simulatedCoordinator) {
		response, _ := c.state.Scheduler.RecordHeartbeat(state) // It fails for a former incarnation.
		s.sendMessage(c.address, state.Name, func() {
			for _, id := range response.Obsolete {
				w.removeUnit(id)
			}
		})
	})
}

func (w *simulatedWorker) requestUnits() {
	s := w.simulation
	request := api.LeaseRequest{Worker: w.state, UnitCount: w.state.SlotCount - len(w.state.Running)}
	if w.pausedUntil > s.now || w.requestDeadline > s.now || request.UnitCount <= 0 {
		return
	}
	w.requestCount++
	requestNumber := w.requestCount
	w.requestDeadline = s.now + time.Second
	s.callLeader(w.state.Name, func(c *simulatedCoordinator) {
		_, _ = c.state.Scheduler.RequestUnits(request, func(response api.LeaseResponse) { // It fails for a former incarnation.
			s.requireCondition(len(response.Grants) <= request.UnitCount, "%d grants for %d slots", len(response.Grants), request.UnitCount)
			for _, grant := range response.Grants {
				s.requireCondition(c.state.Ledger.IsPending(grant.ID), "unit %s was granted but is not pending", grant.ID)
			}
			s.sendMessage(c.address, w.state.Name, func() {
				if w.requestCount == requestNumber {
					w.requestCount, w.requestDeadline = w.requestCount+1, 0
					for _, grant := range response.Grants {
						w.runUnit(grant)
					}
				}
			})
		})
	})
}

func (w *simulatedWorker) runUnit(grant api.Grant) {
	s, incarnation := w.simulation, w.state.Incarnation
	w.state.Running = append(slices.Clone(w.state.Running), grant.ID)
	isCancelled := func() bool { return w.state.Incarnation != incarnation || !slices.Contains(w.state.Running, grant.ID) }
	s.scheduleEvent(max(w.pausedUntil-s.now, 0)+s.drawDuration(400*time.Millisecond), func() {
		if s.drawFault(3) {
			failure := api.FailRequest{WorkerName: w.state.Name, ID: grant.ID, IsWorkerFault: true}
			s.callLeader(w.state.Name, func(c *simulatedCoordinator) { c.state.Scheduler.FailUnit(failure) })
			w.removeUnit(grant.ID)
			return
		}
		request := &api.CompleteRequest{WorkerName: w.state.Name, ID: grant.ID, Result: executeSyntheticUnit(grant.Spec, grant.Unit)}
		s.commitCommand(w.state.Name, ledger.Command{Complete: request}, isCancelled, func(ledger.Effect) { w.removeUnit(grant.ID) })
	})
}
