package scheduler

import (
	"fmt"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/job"
)

// A worker process starts on probation, and returns to it when it loses a vote. That alone keeps its results out of the reports.
// A lost vote can also come from a nondeterministic target, so a suspension needs an experiment; see journal/defective-workers.md.
const (
	// probationUnitCount consecutive confirmed units earn trust. The number doubles with each lost vote, up to maximumDoublingCount times.
	probationUnitCount, maximumDoublingCount = 32, 4
	// A suspect is defective if it deviates convictionDeviationCount times in repetitions, and other workers never in controlFactor
	// times as many. If all workers deviate equally often, that has a probability below 1 in 4,000.
	convictionDeviationCount, controlFactor = 6, 3
	// acquittalMatchCount consecutive equal results end the repetitions of one unit.
	acquittalMatchCount = 8
	// referenceCount is the number of the latest commits with which a late result is compared.
	referenceCount = 4096
)

// resultClass is a property of results. A defect may affect only those with one of them, so trust needs a confirmed result of each.
type resultClass int

const (
	hasPassedStates resultClass = iota
	hasFailedStates
	hasFindings
	resultClassCount
)

type resultClasses [resultClassCount]bool

func classifyResult(result *job.Result) resultClasses {
	return resultClasses{
		hasPassedStates: !result.Summary.States.Passed.IsZero(),
		hasFailedStates: !result.Summary.States.Failed.IsZero(),
		hasFindings:     len(result.Summary.Findings) > 0,
	}
}

// reputation is the evidence about one worker process.
type reputation struct {
	// canBeWithheld is api.WorkerState.CanBeWithheld.
	canBeWithheld bool
	hasTrust      bool
	// confirmedUnitCount and confirmedClasses cover the results since the latest lost vote.
	confirmedUnitCount int
	confirmedClasses   resultClasses
	// lostVoteCount covers only hermetic jobs.
	lostVoteCount int
	suspicion     suspicion
}

// suspicion has the repetitions of the units whose votes a worker has lost since it last earned trust.
type suspicion struct {
	// reference is the unit that is being repeated, or nil.
	reference                *reference
	runCount, deviationCount int
	// matchCount and controlCount are the suspect's consecutive equal results of reference, and those of other workers.
	matchCount, controlCount int
}

// reference is a committed unit with the result that other workers should have.
type reference struct {
	grant          api.Grant
	engine         string
	resultHash     digest.Hash
	classes        resultClasses
	unitCount      int
	duration       time.Duration
	runningCount   int
	isUnverifiable bool
	// workerNames has up to two workers with resultHash. Two confirm it.
	workerNames []string
	// challenge is the first different result while the reference is not confirmed.
	challenge *vote
}

func (r *reference) isConfirmed() bool { return len(r.workerNames) > 1 }

func (r *reputation) isDoubted() bool { return r.lostVoteCount > 0 && !r.hasTrust }

func (r *reputation) hasEnoughConfirmations() bool {
	return r.confirmedUnitCount >= probationUnitCount<<min(r.lostVoteCount, maximumDoublingCount) && r.suspicion.reference == nil
}

func (s *Scheduler) isTrusted(w *worker) bool {
	return w.hasTrust || s.policy.DisablesProbation && w.lostVoteCount == 0
}

// recordCommit compares the votes of u with its committed result.
func (s *Scheduler) recordCommit(u *unit, request *api.CompleteRequest) {
	l := u.findLease(s.workersByName[request.WorkerName])
	if !request.CanBeWithheld || l == nil || l.grant == nil || request.Result.Error != "" {
		return
	}
	if u.isIrreproducible() && u.countVotes(func(cast vote) bool { return cast.resultHash == request.ResultHash }) < 2 {
		return
	}
	committed := &reference{
		grant: *l.grant, engine: l.worker.engine, resultHash: request.ResultHash, classes: classifyResult(&request.Result),
		unitCount: max(request.UnitCount, 1), duration: s.now - l.grantedAt, workerNames: []string{request.WorkerName},
	}
	committed.grant.InputHash = request.InputHash
	slot := &s.references[s.counters.comparableCommits%referenceCount]
	if *slot != nil {
		delete(s.referencesByID, (*slot).grant.ID)
	}
	*slot = committed
	s.referencesByID[request.ID] = committed
	s.counters.comparableCommits++
	for _, isEqual := range [...]bool{true, false} {
		for _, cast := range u.votes {
			if (cast.resultHash == committed.resultHash) == isEqual {
				s.compareVote(committed, cast)
			}
		}
	}
	s.sampleReference(committed)
}

// CompareLateResult judges the result of an audit, or of a unit that another worker has committed.
func (s *Scheduler) CompareLateResult(request *api.CompleteRequest) {
	cast := vote{workerName: request.WorkerName, resultHash: request.ResultHash}
	w := s.workersByName[request.WorkerName]
	if w != nil && w.audit != nil && w.audit.id == request.ID {
		s.finishAudit(w, cast, request.Result.Error != "")
		return
	}
	committed := s.referencesByID[request.ID]
	if committed != nil && request.CanBeWithheld && request.Result.Error == "" && request.InputHash == committed.grant.InputHash &&
		request.BatchWork == committed.grant.BatchWork {
		s.compareVote(committed, cast)
	}
}

// compareVote applies the majority of three to a committed result.
func (s *Scheduler) compareVote(committed *reference, cast vote) {
	isEqual, challenge := cast.resultHash == committed.resultHash, committed.challenge
	switch {
	case committed.isUnverifiable || slices.Contains(committed.workerNames, cast.workerName):
	case committed.isConfirmed() && isEqual:
		s.recordConfirmation(cast.workerName, committed)
	case committed.isConfirmed():
		s.recordLostVote(cast.workerName, committed)
	case isEqual:
		s.confirmReference(committed, cast.workerName)
		if challenge != nil {
			s.recordLostVote(challenge.workerName, committed)
		}
	case challenge == nil:
		committed.challenge = &cast
		s.challenged = append(s.challenged, committed)
	case cast.workerName == challenge.workerName:
	case cast.resultHash == challenge.resultHash:
		loserName := committed.workerNames[0]
		committed.resultHash = cast.resultHash
		committed.classes = resultClasses{}
		committed.workerNames = []string{challenge.workerName}
		s.confirmReference(committed, cast.workerName)
		s.recordLostVote(loserName, committed)
		if s.isReproducible(committed) {
			s.repudiations = append(s.repudiations, ledger.Repudiation{JobID: committed.grant.ID.JobID, Reason: fmt.Sprintf(
				"the workers %s and %s contradict the result of unit %s from worker %s", challenge.workerName, cast.workerName, committed.grant.ID, loserName)})
		}
	default:
		s.recordIrreproducibleUnit(committed.grant.ID, committed.grant.Unit.DescribeKind())
		committed.isUnverifiable = true
	}
}

func (s *Scheduler) confirmReference(committed *reference, workerName string) {
	committed.workerNames = append(committed.workerNames, workerName)
	for _, name := range committed.workerNames {
		s.recordConfirmation(name, committed)
	}
	s.addExemplar(committed)
}

// isReproducible reports whether a healthy worker is known to have no other result of r.
func (s *Scheduler) isReproducible(r *reference) bool {
	return r.grant.Spec.IsHermetic() && !s.nondeterministicTargets[r.grant.Spec.Target]
}

func (s *Scheduler) recordConfirmation(workerName string, confirmed *reference) {
	s.counters.ConfirmedResults++
	w := s.workersByName[workerName]
	if w == nil {
		return
	}
	w.confirmedUnitCount += confirmed.unitCount
	for class, isPresent := range confirmed.classes {
		w.confirmedClasses[class] = w.confirmedClasses[class] || isPresent
	}
	if w.hasEnoughConfirmations() && !slices.Contains(w.confirmedClasses[:], false) {
		w.hasTrust = true
		w.suspicion = suspicion{}
	}
}

func (s *Scheduler) recordLostVote(workerName string, confirmed *reference) {
	s.counters.LostVotes++
	s.warnings = append(s.warnings, fmt.Sprintf("worker %s has another result of unit %s, of the kind %s, than the workers %s and %s",
		workerName, confirmed.grant.ID, confirmed.grant.Unit.DescribeKind(), confirmed.workerNames[0], confirmed.workerNames[1]))
	isReproducible := s.isReproducible(confirmed)
	confirmed.isUnverifiable = !isReproducible
	w := s.workersByName[workerName]
	if w == nil {
		return
	}
	w.hasTrust = false
	w.confirmedUnitCount = 0
	w.confirmedClasses = resultClasses{}
	if !isReproducible {
		return
	}
	w.lostVoteCount++
	if w.suspicion.reference == nil {
		w.suspicion = suspicion{reference: confirmed, runCount: w.suspicion.runCount, deviationCount: w.suspicion.deviationCount}
		s.suspects = append(removeElement(s.suspects, w), w)
	}
}

func (s *Scheduler) recordIrreproducibleUnit(id api.UnitID, kind string) {
	s.counters.IrreproducibleUnits++
	s.warnings = append(s.warnings, fmt.Sprintf("unit %s, of the kind %s, is irreproducible, so only the verdicts of such units are compared", id, kind))
}

// recordRepetition follows a result of the suspect w for the reference of its suspicion.
func (w *worker) recordRepetition(isEqual bool) {
	w.suspicion.runCount++
	w.suspicion.matchCount++
	if !isEqual {
		w.suspicion.deviationCount++
		w.suspicion.matchCount = 0
	}
	if w.suspicion.matchCount >= acquittalMatchCount {
		w.suspicion.reference = nil
	}
}

// recordControl follows another worker's result for the reference of the suspicion of suspect.
func (s *Scheduler) recordControl(suspect *worker, isEqual bool) {
	disputed := suspect.suspicion.reference
	if !isEqual {
		s.nondeterministicTargets[disputed.grant.Spec.Target] = true
		suspect.lostVoteCount = 0
		suspect.suspicion = suspicion{}
		return
	}
	suspect.suspicion.controlCount++
	if evidence := suspect.suspicion; evidence.controlCount >= controlFactor*evidence.runCount {
		s.repudiations = append(s.repudiations, ledger.Repudiation{WorkerName: suspect.name, Reason: fmt.Sprintf(
			"worker %s is defective: %d of its %d repetitions of units such as %s had wrong results, and none of %d on other workers",
			suspect.name, evidence.deviationCount, evidence.runCount, disputed.grant.ID, evidence.controlCount)})
		suspect.suspicion = suspicion{}
	}
}

// TakeWarnings returns the descriptions of the lost votes and irreproducible units since the previous call.
func (s *Scheduler) TakeWarnings() []string {
	warnings := s.warnings
	s.warnings = nil
	return warnings
}
