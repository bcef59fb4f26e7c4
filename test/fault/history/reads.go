package history

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

// Together, checkRealTimeOrder and checkProgress show that no client sees a job go backwards, whichever
// coordinator answers: revisions never fall in real time, and jobs never regress in order of revision.
// A coordinator that reports a wrong revision fails one of the two.

func (r Read) String() string {
	return fmt.Sprintf("the read at %s from %s (revision %d)", r.Start.Format(time.StampMilli),
		cmp.Or(r.Coordinator, "any coordinator"), r.Revision)
}

// checkReads checks each read by itself.
func (c *checker) checkReads() {
	for _, read := range c.Reads {
		if read.Error != nil {
			if read.Error.Code == api.NotFound &&
				!slices.ContainsFunc(read.Submissions, func(index int32) bool { return c.mayExpire(c.Submissions[index].JobID, read.End) }) {
				c.addViolation(Durability, "%s named acknowledged jobs, and got: %v", read, read.Error)
			}
			continue
		}
		if c.isRevoked(read.Developer, read.Interval) {
			c.addViolation(Authorization, "%s succeeded for the revoked developer %s", read, read.Developer)
		}
		isReturned, activeCount := make(map[string]bool, len(read.States)), 0
		for _, index := range read.States {
			if isReturned[c.States[index].Report.JobID] = true; !c.States[index].IsFinal() {
				activeCount++
			}
			if name, admission := c.States[index].Report.Name, c.acknowledged[c.States[index].Report.JobID]; admission.Start.After(read.End) &&
				c.refusals[name] != nil {
				c.addViolation(ExplicitRefusal, "%s has the job %s, which had only been refused: %v", read, name, c.refusals[name])
			}
		}
		if c.ActiveJobLimit > 0 && activeCount > c.ActiveJobLimit {
			c.addViolation(ExplicitRefusal, "%s has %d unfinished jobs, limit is %d", read, activeCount, c.ActiveJobLimit)
		}
		requireJob := func(submission Submission) {
			if read.ChangedAfter == 0 && submission.End.Before(read.Start) && !isReturned[submission.JobID] {
				c.checkAbsence(submission, read)
			}
		}
		for _, index := range read.Submissions {
			requireJob(c.Submissions[index])
		}
		if len(read.Submissions) == 0 {
			for _, submission := range c.acknowledged {
				requireJob(submission)
			}
		}
	}
}

// sortAnswers returns the successful reads in the given order.
func (h *History) sortAnswers(compare func(a, b Read) int) []Read {
	answers := slices.DeleteFunc(slices.Clone(h.Reads), func(read Read) bool { return read.Error != nil })
	slices.SortStableFunc(answers, compare)
	return answers
}

// checkRealTimeOrder requires that no read has a lower revision than one that ended before it began.
func (c *checker) checkRealTimeOrder() {
	ended := c.sortAnswers(func(a, b Read) int { return a.End.Compare(b.End) })
	var newest Read
	for _, read := range c.sortAnswers(func(a, b Read) int { return a.Start.Compare(b.Start) }) {
		for ; len(ended) > 0 && ended[0].End.Before(read.Start); ended = ended[1:] {
			if ended[0].Revision > newest.Revision {
				newest = ended[0]
			}
		}
		if read.Revision < newest.Revision {
			c.addViolation(Linearizability, "%s began after the end of %s", read, newest)
		}
	}
}

// checkProgress compares the consecutive states of each job in order of revision, and fills c.latest.
func (c *checker) checkProgress() {
	type observation struct {
		state    int32
		revision uint64
	}
	observations := map[string]observation{}
	for _, read := range c.sortAnswers(func(a, b Read) int { return cmp.Compare(a.Revision, b.Revision) }) {
		for _, index := range read.States {
			state := &c.States[index]
			if previous, isKnown := observations[state.Report.JobID]; isKnown && previous.state != index && !c.mayExistTwice(state.Report.JobID) {
				if previous.revision == read.Revision {
					c.addViolation(Linearizability, "job %s has two states at the revision of %s", state.Report.Name, read)
				}
				c.checkTransition(c.States[previous.state], *state, read)
			}
			c.checkPresence(*state, read)
			observations[state.Report.JobID] = observation{index, read.Revision}
		}
	}
	for jobID, last := range observations {
		c.latest[jobID] = c.States[last.state]
	}
}

func (c *checker) checkTransition(before, after api.Job, read Read) {
	name, earlier, later := after.Report.Name, before.Report, after.Report
	if before.IsFinal() && (earlier.Status != report.Cancelled || !c.hasResumedBefore(later.JobID, read.End)) {
		c.addViolation(Monotonicity, "job %s was %s, and has changed in %s", name, earlier.Status, read)
	} else if earlier.Status != report.Queued && later.Status == report.Queued {
		c.addViolation(Monotonicity, "job %s was %s, and is queued in %s", name, earlier.Status, read)
	}
	if after.CommittedUnitCount < before.CommittedUnitCount {
		c.addViolation(NoRepeatedWork, "job %s had %d committed units, and has %d in %s", name, before.CommittedUnitCount,
			after.CommittedUnitCount, read)
	}
	for field, counts := range map[string][2]report.Count{
		"total": {earlier.States.Total, later.States.Total}, "passed": {earlier.States.Passed, later.States.Passed},
		"failed": {earlier.States.Failed, later.States.Failed}, "unexplorable": {earlier.States.Unexplorable, later.States.Unexplorable},
	} {
		if isLess(counts[1], counts[0]) {
			c.addViolation(Monotonicity, "%s of job %s was %.40s, and is %.40s in %s", field, name, counts[0], counts[1], read)
		}
	}
	for _, finding := range earlier.Findings {
		index := slices.IndexFunc(later.Findings, func(other report.Finding) bool { return other.ID == finding.ID })
		if index < 0 || isLess(later.Findings[index].FailedStates, finding.FailedStates) ||
			slices.ContainsFunc(finding.Files, func(file string) bool { return !slices.Contains(later.Findings[index].Files, file) }) {
			c.addViolation(NoRetraction, "finding %s of job %s is absent, or has lost states or files, in %s", finding.ID, name, read)
		}
	}
}

func isLess(a, b report.Count) bool { return a.ToInt().Cmp(b.ToInt()) < 0 }

// checkStates checks the invariants of every state that was visible, final or not.
func (c *checker) checkStates() {
	for _, state := range c.States {
		name, counts := state.Report.Name, state.Report.States
		judged, attributed := new(big.Int), new(big.Int)
		judged.Add(counts.Passed.ToInt(), counts.Failed.ToInt()).Add(judged, counts.Unexplorable.ToInt())
		if order := judged.Cmp(counts.Total.ToInt()); order > 0 || state.Report.Status == report.Complete && (order != 0 || judged.Sign() == 0) {
			c.addViolation(ExactlyOnce, "%s job %s has %.40s verdicts for %.40s states", state.Report.Status, name, judged.String(), counts.Total)
		}
		for _, finding := range state.Report.Findings {
			attributed.Add(attributed, finding.FailedStates.ToInt())
			if finding.Crash == nil || len(finding.Orderings) == 0 {
				c.addViolation(Witnesses, "finding %s of the %s job %s has no crash or no ordering", finding.ID, state.Report.Status, name)
			}
		}
		if attributed.Cmp(counts.Failed.ToInt()) != 0 {
			c.addViolation(ExactlyOnce, "%s job %s has %.40s failed states, and its findings have %.40s", state.Report.Status, name,
				counts.Failed, attributed.String())
		}
	}
}
