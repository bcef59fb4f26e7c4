package record

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/trace"
)

// By default a job has up to baseExecutionLimit executions, and more of a short workload, up to
// largestDefaultLimit, while they add at most extraEventBudget events. See journal/executions.md.
const (
	baseExecutionLimit  = 4
	largestDefaultLimit = 16
	extraEventBudget    = 3000
)

// A further execution that makes exchangeLimitFactor times the exchanges of the first, plus exchangeLimitMargin, is in an endless loop.
const exchangeLimitFactor, exchangeLimitMargin = 4, 1000

// rankError is an error of the recorded program, and not of a server or the recorder.
type rankError struct{ error }

func (e rankError) Unwrap() error { return e.error }

// IsFurtherExecution reports whether rank repeats a program that has run before, and so should print nothing.
func IsFurtherExecution(rank Rank) bool {
	traced, isTraced := rank.(*tracedRank)
	return isTraced && (traced.recorder.isFurtherExecution || traced.recorder.isDryRun)
}

// MayRepeat reports whether rank belongs to a first execution that others may follow. Such ranks never run in parallel.
func MayRepeat(rank Rank) bool {
	traced, isTraced := rank.(*tracedRank)
	return isTraced && !traced.recorder.isFurtherExecution
}

// RecordExecutions is Record, followed by further executions of job that the first one shows to differ in the order
// of conflicting calls, in the placement of directories or in the timing of background work. startServers
// returns new servers for each of them. limit bounds the number of executions, apart from those
// that the selector or a conflict requires. 0 selects the default, which is all plans for a job without a selector.
func RecordExecutions( //nolint:revive // It is the counterpart of Record.
	ctx context.Context, endpoints []Endpoint, startServers func() ([]Endpoint, error), job Job, limit int,
) ([]*Trace, error) {
	if limit < 0 || limit > trace.MaxExecutionCount {
		return nil, fmt.Errorf("the number of executions is %d, expected 1 to %d", limit, trace.MaxExecutionCount)
	}
	job.startServers = startServers
	job.applyStage(ctx, limit)
	first, firstProfile, err := recordVerified(ctx, endpoints, job)
	if errors.Is(err, errSizeLimit) {
		return []*Trace{newUnrecordedTrace(endpoints, job)}, nil
	} else if err != nil {
		return nil, err
	}
	job.sizeLimit = 0
	set := executionSet{job: job, profile: firstProfile, executions: []*Trace{first}, isRaced: map[conflictClass]bool{}}
	set.conflictSites, set.isJudged, set.isFollowed = map[conflictClass]bool{}, map[raceOutcome]bool{}, map[followedLoop]bool{}
	set.isPlaced, set.raceOutcomes = map[conflictClass]bool{}, map[raceOutcome]bool{}
	err = set.addExecutions(ctx, limit)
	set.addUnrecordedSchedules()
	return set.executions, err
}

type plannedExecution struct {
	plan
	recorded *Trace
	profile  *profile
}

// executionSet collects the distinct executions of one job.
type executionSet struct {
	job        Job
	profile    *profile
	executions []*Trace
	signatures []xxh3.Uint128
	payloads   payloadPool
	// selector is nil if the job has none. It may omit executions only with canOmit.
	selector     Selector
	canOmit      bool
	omittedCount int
	// judgedCount counts the executions that only the selector has judged, and hasLimit is whether addLimit was called.
	judgedCount int
	hasLimit    bool
	// roles holds the sets of call sites that a rank has had. branches are the executions that have added to it or to outcomes,
	// and have no relaxed graph yet.
	roles    []map[Site]bool
	outcomes []raceOutcome
	branches []plannedExecution
	// isRaced holds the classes of conflict that have been listed, and conflictSites the results of listNewConflictSites.
	isRaced, conflictSites map[conflictClass]bool
	// isJudged holds the outcomes that addRepetitionExecutions has seen.
	isJudged   map[raceOutcome]bool
	isFollowed map[followedLoop]bool
	// dictatedAssertions are those of all dictated schedules, and isPlaced holds the classes of conflict that addUnsyncedRaces has listed.
	dictatedAssertions []string
	isPlaced           map[conflictClass]bool
	// raceOutcomes holds the outcomes that addRaceOutcome has seen.
	raceOutcomes map[raceOutcome]bool
	// pollingPlans is the input of addPollingExecutions.
	pollingPlans []plan
	// errors are those of the schedules that could not be recorded.
	errors []string
	// isFull is whether a needed execution has exceeded trace.MaxExecutionCount.
	isFull bool
}

func (s *executionSet) addExecutions(ctx context.Context, requestedCount int) error {
	first := s.executions[0]
	defaultLimit := min(baseExecutionLimit+extraEventBudget/(len(first.Events)+1), largestDefaultLimit)
	if s.profile.hasServerWaits {
		defaultLimit++
	}
	if s.profile.hasBackgroundWork {
		defaultLimit++
	}
	limit := cmp.Or(requestedCount, defaultLimit)
	// A plan may fail, or repeat an execution.
	attemptLimit, assignments := 2*limit, s.job.Placement.listAssignments(first)
	plans, classCount := s.profile.listPlans(assignments)
	for index := 0; requestedCount > 0 && len(plans) > 0 && len(plans) < attemptLimit; index++ {
		plans = append(plans, s.profile.newRandomPlan(index, assignments))
	}
	if s.job.NewSelector != nil && !s.job.RunsOnce {
		if s.selector = s.job.NewSelector(first); s.selector == nil {
			first.Execution.Coverage = []trace.ScheduleCoverage{{Kind: trace.DeferredExecutions}}
			return nil
		}
		s.canOmit = requestedCount == 0 && !first.Workload.RetainsAllExecutions && !s.profile.hasBackgroundWork && !s.profile.hasServerWaits &&
			first.Workload.TestsOnlyApplication
		if first.Workload.TestsOnlyApplication && s.selector.CoversApplication() && !s.profile.hasRacingRead() {
			plans = nil
		}
	}
	if (s.selector == nil || !s.selector.HasAllSchedules()) && !s.profile.hasSharedServer() && s.profile.hasRacingMark() {
		plans = append(plans, plan{rankOrder: 1}, plan{rankOrder: -1}) // No relaxed graph stands for the other orders of the marks.
	}
	first.Execution.UntriedRaceCount = classCount
	s.addRoles(first, s.profile)
	addNextPlan := func(isNeeded func(*Trace) bool) error {
		next := plans[0]
		assignments = slices.DeleteFunc(assignments, func(other assignment) bool { return maps.Equal(other, next.directoryServers) })
		plans, first.Execution.UntriedRaceCount = plans[1:], first.Execution.UntriedRaceCount-len(next.races)
		return s.addExecution(ctx, next, isNeeded)
	}
	addPlans := func(limit int) (err error) {
		for err == nil && len(plans) > 0 && len(s.executions)+s.omittedCount < limit {
			err = addNextPlan(s.isNotRedundant)
		}
		return err
	}
	if err := addPlans(min(limit, defaultLimit)); err != nil {
		return err
	}
	if s.job.Placement.IncludesUnchangedDirectories && !s.job.RunsOnce { // No relaxed graph has second crashes.
		for _, required := range s.job.Placement.listRestartPlans(first, assignments) {
			if err := s.addExecution(ctx, required, func(*Trace) bool { return true }); err != nil {
				return err
			}
		}
		assignments = nil
	}
	for _, addRequired := range []func(context.Context) error{
		s.addLateBackgroundExecution, s.addWaitExecutions, s.addRoleExecutions,
		s.addDictatedExecutions, s.addConflictExecutions, s.addBranchExecutions, s.addPollingExecutions,
	} {
		if err := addRequired(ctx); err != nil {
			return err
		}
	}
	err := addPlans(limit) // A higher limit only adds to the executions of the default.
	// The remaining plans, apart from the random ones, can show bugs of the storage system. Its kinds of requests bound their number.
	// A job with a limit cannot pass before it has selected again.
	triesAllPlans := !s.hasLimit && !first.Workload.TestsOnlyApplication && (s.selector != nil || requestedCount == 0)
	for err == nil && triesAllPlans && len(plans) > 0 && plans[0].stallSeed == 0 {
		switch {
		case s.selector == nil:
			err = addNextPlan(s.isNotRedundant)
		case s.selector.HasStorageLimit(): // A retained execution already keeps the job from passing.
			s.addError("the remaining races were not judged, because the file system's layer has an unexplorable crash")
			// The error stands for the remaining plans, whose entries in the coverage would advise more executions.
			plans, assignments, first.Execution.UntriedRaceCount = nil, nil, 0
		case len(plans[0].races) > 0: // Those that matter to the application are conflicts.
			err = addNextPlan(func(recorded *Trace) bool { return s.countJudgedExecution(s.selector.HasNewStorageFailure(recorded)) })
		default:
			err = addNextPlan(s.hasNewFailure)
		}
	}
	if err == nil {
		err = s.addBranchExecutions(ctx)
	}
	first.Execution.Coverage = s.describeCoverage(len(assignments))
	return err
}

// addError notes why a schedule is not judged, which keeps the job from passing.
func (s *executionSet) addError(message string) {
	if !slices.Contains(s.errors, message) {
		s.errors = append(s.errors, message)
	}
}

// addExecution records one plan, and retains the execution if it is new and isNeeded. It notes an error that has kept
// the execution from being recorded.
func (s *executionSet) addExecution(ctx context.Context, selected plan, isNeeded func(*Trace) bool) error {
	_, _, err := s.addProfiledExecution(ctx, selected, isNeeded)
	return err
}

// addProfiledExecution is addExecution, and returns the execution with its profile, or nil if it was not recorded.
func (s *executionSet) addProfiledExecution(ctx context.Context, selected plan, isNeeded func(*Trace) bool) (*Trace, *profile, error) {
	if s.signatures == nil {
		s.addSignature(s.executions[0])
	}
	recorded, recordedProfile, endpoints, err := s.recordPlan(ctx, selected)
	if recorded == nil {
		return nil, nil, err
	}
	if s.addSignature(recorded) {
		recorded.Execution.Index, recorded.Execution.Description = len(s.executions), selected.describeDifferences()
		// Each of the many requests before a retry limit would get a race.
		hasVariants := s.selector != nil && selected.pollingSite == Site{}
		if polling := selected; hasVariants {
			for _, polling.pollingSite = range recordedProfile.pollingSites {
				s.pollingPlans = append(s.pollingPlans, polling)
			}
		}
		isBranch := hasVariants && s.addRoles(recorded, recordedProfile)
		if isBranch {
			s.branches = append(s.branches, plannedExecution{selected, recorded, recordedProfile})
		}
		if !isNeeded(recorded) && !isBranch {
			return recorded, recordedProfile, nil
		}
		if s.isFull = len(s.executions) == trace.MaxExecutionCount; s.isFull {
			s.addError(fmt.Sprintf("the races of the workload need more than %d executions; order some calls with a barrier", trace.MaxExecutionCount))
			return nil, nil, nil
		}
		if s.executions, err = append(s.executions, recorded), verifyDisks(recorded, endpoints); s.selector != nil {
			s.selector.RetainExecution(recorded)
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("if %s: %w", selected.describeDifferences(), err)
	}
	return recorded, recordedProfile, nil
}

// recordPlan returns no trace after an error, including one that it only notes.
func (s *executionSet) recordPlan(ctx context.Context, selected plan) (*Trace, *profile, []Endpoint, error) {
	if s.isFull {
		return nil, nil, nil, nil
	}
	endpoints, err := s.job.startServers()
	if err != nil {
		return nil, nil, nil, err
	}
	selected.idleExchangeLimit = s.profile.idleExchangeCount + minimumIdleExchangeLimit
	selected.exchangeLimit = exchangeLimitFactor*s.profile.exchangeCount + exchangeLimitMargin
	recorded, recordedProfile, err := recordWithPool(ctx, endpoints, s.job, selected, s.getPayloads())
	if _, isRankError := errors.AsType[rankError](err); isRankError && ctx.Err() == nil {
		s.addError(err.Error())
		return nil, nil, nil, nil
	} else if err != nil {
		return nil, nil, nil, fmt.Errorf("if %s: %w", selected.describeDifferences(), err)
	}
	if s.selector != nil {
		s.selector.ChargeRecording(recorded)
	}
	return recorded, recordedProfile, endpoints, nil
}

// addSignature reports whether no earlier execution has the signature of recorded.
func (s *executionSet) addSignature(recorded *Trace) bool {
	signature := computeSignature(recorded)
	isNew := !slices.Contains(s.signatures, signature)
	s.signatures = append(s.signatures, signature)
	return isNew
}

// computeSignature returns a hash that is equal for two executions in which each server has the same history.
func computeSignature(t *Trace) xxh3.Uint128 {
	histories, senders := make([][]byte, len(t.Servers)), make([]int32, len(t.Events))
	for index := range t.Events {
		event := &t.Events[index]
		value := event.Offset
		switch event.Op { //nolint:exhaustive // The other operations name no message.
		case trace.Send:
			senders[event.Message] = event.Process
		case trace.Receive:
			value = int64(senders[event.Message])
		}
		if int(event.Process) < len(histories) {
			history := binary.AppendVarint(append(histories[event.Process], byte(event.Op), byte(event.Process)), value)
			history = binary.AppendUvarint(binary.AppendVarint(history, int64(event.ConcurrentCount)), xxh3.Hash(event.Data))
			histories[event.Process] = append(append(append(history, event.Path...), event.NewPath...), event.Name...)
			if event.Call != trace.None {
				histories[event.Process] = append(histories[event.Process], byte(t.Calls[event.Call].Rank))
			}
		}
	}
	for index := range t.Calls {
		if call := &t.Calls[index]; (call.Name == "mkdir" || call.Created) && call.Begin == trace.None { // A restart can use what run does not.
			histories[0] = binary.AppendUvarint(histories[0], call.FileID)
		}
	}
	return xxh3.Hash128(slices.Concat(histories...))
}
