package scheduler

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// An audit runs a committed unit again, to test a worker. It belongs to no job and has no lease, and its result is only compared.
const (
	// Idle workers repeat one of samplingInterval unconfirmed results, of which the latest sampleCount wait.
	samplingInterval, sampleCount = 32, 256
	// A worker on probation takes the result classes that it lacks from the latest exemplarCount confirmed units of each.
	exemplarCount = 16
	// maximumExemplarDuration bounds the time for which such a unit delays ready ones.
	maximumExemplarDuration = time.Second
	auditTimeoutMargin      = 10 * time.Second
)

type audit struct {
	id        api.UnitID
	reference *reference
	// suspect, unless nil, is the worker whose suspicion the audit tests.
	suspect *worker
	// yields means that any ready unit stops the audit.
	yields   bool
	deadline time.Duration
}

func appendBounded(references []*reference, added *reference, maximumCount int) []*reference {
	return append(references[max(0, len(references)+1-maximumCount):], added)
}

func (s *Scheduler) sampleReference(committed *reference) {
	if !committed.isConfirmed() && s.random.IntN(samplingInterval) == 0 {
		s.samples = appendBounded(s.samples, committed, sampleCount)
	}
}

func (s *Scheduler) addExemplar(confirmed *reference) {
	for class, isPresent := range confirmed.classes {
		if isPresent {
			s.exemplars[class] = appendBounded(s.exemplars[class], confirmed, exemplarCount)
		}
	}
}

// canAudit reports whether w can give r a vote that it does not have.
func (s *Scheduler) canAudit(w *worker, r *reference) bool {
	if r.isUnverifiable || w.engine != r.engine || slices.Contains(r.workerNames, w.name) || r.challenge != nil && r.challenge.workerName == w.name {
		return false
	}
	committer := s.workersByName[r.workerNames[0]]
	return r.isConfirmed() || committer == nil || committer.machine != w.machine || len(s.machineCounts) < 3
}

// selectAudit returns the audit that the idle worker w must run, or nil. With isSpare, no unit is waiting for w.
func (s *Scheduler) selectAudit(w *worker, isSpare bool) *audit {
	if disputed := w.suspicion.reference; disputed != nil && w.suspicion.deviationCount < convictionDeviationCount {
		return &audit{reference: disputed, suspect: w}
	}
	for _, suspect := range s.suspects {
		evidence := suspect.suspicion
		if disputed := evidence.reference; disputed != nil && evidence.deviationCount >= convictionDeviationCount && w.engine == disputed.engine &&
			evidence.controlCount+disputed.runningCount < controlFactor*evidence.runCount &&
			(w.hasTrust || slices.Contains(disputed.workerNames, w.name)) {
			return &audit{reference: disputed, suspect: suspect}
		}
	}
	for _, disputed := range s.challenged {
		if !disputed.isConfirmed() && disputed.runningCount == 0 && s.canAudit(w, disputed) {
			return &audit{reference: disputed}
		}
	}
	if exemplar := s.selectExemplar(w, isSpare); exemplar != nil {
		return &audit{reference: exemplar, yields: exemplar.duration > maximumExemplarDuration}
	}
	if isSpare && len(s.samples) > 0 && !w.isSlow {
		if index := slices.IndexFunc(s.samples, func(sample *reference) bool { return s.canAudit(w, sample) }); index >= 0 {
			sample := s.samples[index]
			s.samples = slices.Delete(s.samples, index, index+1)
			return &audit{reference: sample, yields: true}
		}
	}
	return nil
}

// selectExemplar returns a confirmed unit with a result class that alone keeps w on probation, or nil.
func (s *Scheduler) selectExemplar(w *worker, isSpare bool) (best *reference) {
	if s.isTrusted(w) || !w.hasEnoughConfirmations() {
		return nil
	}
	for class, exemplars := range s.exemplars {
		for _, exemplar := range exemplars {
			if w.confirmedClasses[class] || !s.canAudit(w, exemplar) || exemplar.duration > maximumExemplarDuration && !isSpare {
				continue
			}
			if best == nil || cmp.Or(w.getTargetAffinity(best.grant.Spec.Target)-w.getTargetAffinity(exemplar.grant.Spec.Target),
				cmp.Compare(exemplar.duration, best.duration)) < 0 {
				best = exemplar
			}
		}
	}
	return best
}

// startAudit grants w the result of selectAudit, and reports whether there is one. A slot that a preemption has freed gets none.
func (s *Scheduler) startAudit(w *worker, isSpare bool) bool {
	if w.idleElement == nil || w.audit != nil || !w.canBeWithheld || w.awaitsCommitsUntil > s.now && !isSpare || !s.isAvailable(w) {
		return false
	}
	started := s.selectAudit(w, isSpare)
	if started == nil {
		return false
	}
	s.counters.Audits++
	started.id = api.UnitID{JobID: "audit-" + strconv.FormatUint(s.random.Uint64(), 16)}
	started.deadline = s.now + 4*started.reference.duration + auditTimeoutMargin
	started.reference.runningCount++
	w.audit = started
	grant := started.reference.grant
	grant.ID = started.id
	grant.TablePartition = started.id.JobID
	grant.IsAudit = true
	s.addGrant(w, grant)
	return true
}

// startSpareAudits runs after dispatchUnits. Half of the idle workers stay free for new jobs.
func (s *Scheduler) startSpareAudits() {
	s.suspects = slices.DeleteFunc(s.suspects, func(w *worker) bool {
		if disputed := w.suspicion.reference; disputed != nil && (disputed.isUnverifiable || !s.isReproducible(disputed)) {
			w.suspicion.reference = nil
		}
		return w.suspicion.reference == nil || s.workersByName[w.name] != w
	})
	s.challenged = slices.DeleteFunc(s.challenged, func(r *reference) bool { return r.isConfirmed() || r.isUnverifiable })
	s.challenged = s.challenged[max(0, len(s.challenged)-sampleCount):]
	auditCount := 0
	for _, w := range s.workers {
		if w.audit != nil && s.now > w.audit.deadline {
			w.endAudit()
		} else if w.audit != nil {
			auditCount++
		}
	}
	for _, w := range s.workers {
		if s.startAudit(w, s.readyUnitCount == 0 && auditCount+1 < s.idleWorkers.Len()) {
			auditCount++
		}
	}
	s.sendGrants()
}

func (w *worker) endAudit() {
	if w.audit != nil {
		w.audit.reference.runningCount--
		w.audit = nil
	}
}

// keepsAudit reports whether id names an audit that w must continue.
func (s *Scheduler) keepsAudit(w *worker, id api.UnitID) bool {
	return w.audit != nil && w.audit.id == id && (!w.audit.yields || s.readyUnitCount == 0)
}

// finishAudit follows the result of the audit of w. A failure proves nothing, because its cause may be the machine or an expired blob.
func (s *Scheduler) finishAudit(w *worker, cast vote, hasFailed bool) {
	finished := w.audit
	w.endAudit()
	isEqual := cast.resultHash == finished.reference.resultHash
	switch {
	case hasFailed:
		finished.reference.isUnverifiable = true
	case finished.suspect == nil:
		s.compareVote(finished.reference, cast)
	case finished.suspect.suspicion.reference != finished.reference:
	case finished.suspect == w:
		w.recordRepetition(isEqual)
	default:
		s.recordControl(finished.suspect, isEqual)
	}
}
