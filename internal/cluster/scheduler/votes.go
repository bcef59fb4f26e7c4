package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
)

// A committed result is never retracted, so a doubtful one is withheld until another worker has computed the same. The leader
// keeps only its hash, and commits the result that decides the vote; see journal/defective-workers.md.
const (
	// A unit with this many different results is irreproducible. A hermetic one needs more, because two workers may be defective.
	maximumHermeticResultCount, maximumResultCount = 4, 3
	// maximumVotesPerWorker bounds the repetitions where no further worker can vote.
	maximumVotesPerWorker = 2
	// repetitionDelay lets a worker learn that its result was withheld, before it gets the same unit again.
	repetitionDelay = 100 * time.Millisecond
)

// vote is one worker's result of a unit.
type vote struct {
	workerName, machine string
	// inputs must be equal in all votes of a unit.
	inputs           voteInputs
	resultHash       digest.Hash
	verdictHash      digest.Hash
	castAt, duration time.Duration
}

// voteInputs has the fields of a grant that determine its result, and can change while the unit is pending.
type voteInputs struct {
	hash      digest.Hash
	batchWork time.Duration
}

// hashVerdicts identifies the judged states and the findings of result, and is zero if it has none.
func hashVerdicts(result *job.Result) digest.Hash {
	states := result.Summary.States
	if states.GetReportedCount().IsZero() && len(result.Summary.Findings) == 0 {
		return digest.Hash{}
	}
	verdicts := []any{states.Passed, states.Failed, states.Unexplorable}
	for _, finding := range result.Summary.Findings {
		verdicts = append(verdicts, finding.ID, finding.FailedStates)
	}
	return digest.HashBytes(codec.MustMarshal(verdicts))
}

// isIrreproducible reports whether healthy workers have had different results of a unit like u. The units of a checker divide by
// the clock, so that holds for their kind in all such jobs.
func (u *unit) isIrreproducible() bool {
	return len(u.job.irreproducibleKinds) > 0 && u.job.irreproducibleKinds[u.getKind()]
}

func (u *unit) countVotes(isSelected func(vote) bool) (count int) {
	for _, cast := range u.votes {
		if isSelected(cast) {
			count++
		}
	}
	return count
}

func (u *unit) countVotesOf(workerName string) int {
	return u.countVotes(func(cast vote) bool { return cast.workerName == workerName })
}

func (u *unit) hasCopies() bool { return len(u.votes)+len(u.leases) > 0 }

// hasCopyOn reports whether w runs u, or has voted on it.
func (u *unit) hasCopyOn(w *worker) bool { return u.findLease(w) != nil || u.countVotesOf(w.name) > 0 }

func (u *unit) hasCopyOnMachine(machine string) bool {
	return slices.ContainsFunc(u.leases, func(l *lease) bool { return l.worker.machine == machine }) ||
		slices.ContainsFunc(u.votes, func(cast vote) bool { return cast.machine == machine })
}

func (u *unit) isCommitting() bool {
	return slices.ContainsFunc(u.leases, func(l *lease) bool { return l.isCommitting })
}

// canVote reports whether u may wait for a first result from w.
func (s *Scheduler) canVote(u *unit, w *worker) bool {
	return w.hasEngine(u.job) && s.isHealthy(w) && u.countVotesOf(w.name) == 0 && w.name != u.errorWorkerName &&
		(!u.job.failedWorkers[w.name] || u.job.transientWorkers[w.name]) && u.failureCount < maximumFailureCount-1 &&
		!slices.ContainsFunc(u.failures, func(failure api.FailRequest) bool { return failure.WorkerName == w.name })
}

// hasFurtherVoter reports whether u may wait for a result from a worker that has given none. A new leader does not know all workers yet.
func (s *Scheduler) hasFurtherVoter(u *unit) bool {
	return slices.ContainsFunc(s.workers, func(w *worker) bool { return s.canVote(u, w) }) ||
		s.now < silenceTimeout && len(s.ledger.Workers) > len(s.workers)
}

// needsConfirmation reports whether a result of u from w, which may be nil, counts only after an equal one.
func (s *Scheduler) needsConfirmation(u *unit, w *worker) bool {
	return u.job.record.VerifiesResults || w == nil || !s.isTrusted(w)
}

// mayHang reports whether the target of u has not delivered any result. Such a build may be broken, so it gets one slot per unit.
func (s *Scheduler) mayHang(u *unit) bool {
	return u.job.record.CommittedUnitCount == 0 && !s.responsiveTargets[u.job.record.Spec.Target]
}

// recordResponsiveTarget starts the copies that have waited for the first result of target.
func (s *Scheduler) recordResponsiveTarget(target digest.Hash) {
	if s.responsiveTargets[target] {
		return
	}
	s.responsiveTargets[target] = true
	for _, w := range s.workers {
		for _, l := range w.leases {
			if l.unit.job.record.Spec.Target == target {
				s.enqueueUnit(l.unit)
			}
		}
	}
}

// countMissingCopies returns the number of further workers that should start u now. Both copies of a unit that needs
// confirmation run at once, and a slow worker's copy counts for nothing.
func (s *Scheduler) countMissingCopies(u *unit) int {
	if u.isCommitting() {
		return 0
	}
	liveCount, slowCount, isSufficient := 0, 0, len(u.votes) > 0 || u.hasFailed() || u.isIrreproducible() || s.mayHang(u)
	for _, l := range u.leases {
		switch {
		case l.worker.isSilent:
		case (l.worker.isSlow && !s.mayHang(u) || l.isOverdue) && slowCount == 0:
			slowCount++
		default:
			liveCount++
			isSufficient = isSufficient || !l.worker.canBeWithheld || !s.needsConfirmation(u, l.worker)
		}
	}
	// In a small cluster, two copies of a long unit would take most slots from the units that wait.
	if liveCount == 1 && !isSufficient && (s.isLarge() || s.readyUnitCount < s.idleWorkers.Len()) &&
		slices.ContainsFunc(s.workers, func(w *worker) bool { return u.findLease(w) == nil && s.canVote(u, w) }) {
		return 1
	}
	return 1 - min(liveCount, 1)
}

// newEligibilityTest returns a function that reports whether a worker with its engine may run u. A further copy goes to
// another machine if there is one, else to another worker, and else to one that has voted.
func (s *Scheduler) newEligibilityTest(u *unit) func(*worker) bool {
	if !u.hasCopies() {
		return s.newRetryTest(u)
	}
	isIndependent := func(w *worker) bool { return !u.hasCopyOnMachine(w.machine) && s.canVote(u, w) }
	if len(s.machineCounts) > 1 && !u.hasFailed() && slices.ContainsFunc(s.workers, isIndependent) {
		return isIndependent
	}
	if len(u.votes) > 0 && s.hasFurtherVoter(u) {
		return func(w *worker) bool { return u.findLease(w) == nil && s.canVote(u, w) }
	}
	if voter := s.findRepeatingVoter(u); voter != nil {
		return func(w *worker) bool {
			return w == voter && u.findLease(w) == nil && s.now-u.votes[len(u.votes)-1].castAt > repetitionDelay
		}
	}
	isEligible := s.newRetryTest(u)
	return func(w *worker) bool { return u.findLease(w) == nil && isEligible(w) }
}

// findRepeatingVoter returns the healthy worker with the fewest votes on u among those with any, or nil.
func (s *Scheduler) findRepeatingVoter(u *unit) (best *worker) {
	for _, cast := range u.votes {
		if w := s.workersByName[cast.workerName]; w != nil && s.isHealthy(w) && (best == nil || u.countVotesOf(w.name) < u.countVotesOf(best.name)) {
			best = w
		}
	}
	return best
}

// JudgeResult records a result whose inputs are those of its unit, and reports whether the caller must commit it. It sets
// request.ConfirmedBy. A repetition of the request adds no vote.
func (s *Scheduler) JudgeResult(request *api.CompleteRequest) (isDecided bool) {
	w, u := s.workersByName[request.WorkerName], s.findUnit(request.ID)
	if u == nil {
		s.CompareLateResult(request)
		return true // The ledger discards it.
	}
	l := u.findLease(w)
	cast := vote{workerName: request.WorkerName, inputs: voteInputs{request.InputHash, request.BatchWork}, resultHash: request.ResultHash, castAt: s.now}
	u.kind = request.Kind
	s.recordResponsiveTarget(u.job.record.Spec.Target)
	if request.CanBeWithheld {
		cast.verdictHash = hashVerdicts(&request.Result)
	}
	isRepeated := l != nil && l.isCommitting || l == nil && u.countVotesOf(cast.workerName) > 0
	if l != nil && !isRepeated {
		s.recordSpeed(l)
		cast.machine = w.machine
		cast.duration = s.now - l.grantedAt
	}
	if !isRepeated {
		u.votes = append(slices.DeleteFunc(u.votes, func(other vote) bool { return other.inputs != cast.inputs }), cast)
		u.batchWork = request.BatchWork
	}
	isDecided = s.ledger.DefectiveWorkers[cast.workerName] == "" && s.decideVote(u, w, request)
	if isDecided && l != nil {
		l.isCommitting = true
		s.dequeueUnit(u)
	} else if !isDecided {
		s.counters.WithheldResults++
		if l != nil {
			s.removeLease(l)
		}
		s.updateReadiness(u)
		s.dispatchUnits()
	}
	return isDecided
}

// decideVote reports whether the result of request, which has a vote, is committed. w may be nil.
func (s *Scheduler) decideVote(u *unit, w *worker, request *api.CompleteRequest) bool {
	resultHashes := map[digest.Hash]bool{}
	for _, cast := range u.votes {
		if cast.resultHash == request.ResultHash && cast.workerName != request.WorkerName {
			request.ConfirmedBy = cast.workerName
			return true
		}
		resultHashes[cast.resultHash] = true
	}
	isDoubted, isHermetic := w != nil && w.isDoubted(), u.job.record.Spec.IsHermetic()
	switch {
	case !request.CanBeWithheld:
		return true
	case request.Result.IsDisagreement() && !isDoubted: // A nondeterministic target need not repeat it.
		return true
	case len(resultHashes) == 1 && (request.Result.Error != "" || !s.needsConfirmation(u, w)): // An error is the second one of its unit.
		return true
	case u.isIrreproducible():
		return s.decideByVerdicts(u, w, request)
	case len(resultHashes) == 1:
		return !s.hasFurtherVoter(u) && (len(u.votes) > 1 || !u.job.record.VerifiesResults)
	case len(resultHashes) >= maximumHermeticResultCount || !isHermetic && (len(resultHashes) >= maximumResultCount || !s.hasFurtherVoter(u)):
		u.job.irreproducibleKinds[u.getKind()] = true
		s.recordIrreproducibleUnit(u.getID(), u.getKind())
		return s.decideByVerdicts(u, w, request)
	}
	if voter := s.findRepeatingVoter(u); !s.hasFurtherVoter(u) && (voter == nil || u.countVotesOf(voter.name) >= maximumVotesPerWorker) {
		if s.hasOnlyTrustedVote(u, w) {
			return true
		}
		if !slices.ContainsFunc(s.workers, func(other *worker) bool { return s.isHealthy(other) && s.hasOnlyTrustedVote(u, other) }) {
			s.abandonUnit(u, fmt.Sprintf("the workers %s have different results of work unit %s; start another worker, and resume the job",
				strings.Join(u.listVoterNames(), " and "), u.getID()))
		}
	}
	return false
}

// decideByVerdicts is decideVote for an irreproducible unit, of which only the verdicts can be compared. A result without any
// leaves them to its children.
func (s *Scheduler) decideByVerdicts(u *unit, w *worker, request *api.CompleteRequest) bool {
	own, verdictHashes := hashVerdicts(&request.Result), map[digest.Hash]bool{}
	for _, cast := range u.votes {
		if cast.verdictHash == own && cast.workerName != request.WorkerName && !own.IsZero() {
			request.ConfirmedBy = cast.workerName
			return true
		}
		verdictHashes[cast.verdictHash] = true
	}
	if !s.hasFurtherVoter(u) {
		return len(u.votes) > 1 || own.IsZero() || !u.job.record.VerifiesResults
	}
	return (w == nil || !w.isDoubted()) && (own.IsZero() || len(verdictHashes) >= maximumHermeticResultCount)
}

// hasOnlyTrustedVote reports whether w, which may be nil, is the only worker that has voted on u and has earned trust.
func (s *Scheduler) hasOnlyTrustedVote(u *unit, w *worker) bool {
	return w != nil && w.hasTrust && u.countVotesOf(w.name) > 0 && !slices.ContainsFunc(u.votes, func(cast vote) bool {
		other := s.workersByName[cast.workerName]
		return other != nil && other != w && other.hasTrust
	})
}

func (u *unit) listVoterNames() (names []string) {
	for _, cast := range u.votes {
		names = append(names, cast.workerName)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
