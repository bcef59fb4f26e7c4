package analysis

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/checker"
	"lakemoor.example/crashcut/internal/checker/readset"
	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/fileview"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/tally"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// checkerRunsKind runs a part of a round. checkerStepKind joins those parts, and plans the next round or explains.
	checkerRunsKind job.Kind[checkerRuns] = "checker-runs"
	checkerStepKind job.Kind[digest.Hash] = "checker-step"
)

const (
	// checkerUnitTime is the time after which a unit starts no further run, and leaves the rest to other units.
	checkerUnitTime = 20 * time.Second
	// minCheckerUnitTime is the least work for which another unit pays.
	minCheckerUnitTime = 200 * time.Millisecond
	// The first urgentRunCount runs find most failures, so their units get urgentUnitTime of work at any cost of a start.
	urgentRunCount, urgentUnitTime = 64, 2 * time.Second
	// measuredRunCount is the number of runs, after the first, whose times decide the first division of a round.
	measuredRunCount = 2
	// One in observerAuditInterval samples runs the checker even if a run with equal observations is known.
	observerAuditInterval = 3
	// describeRunBudget lets a file have a million sizes.
	describeRunBudget = 1 << 20
	// maxCheckerPartCount bounds the children of one unit.
	maxCheckerPartCount = 256
)

// checkerState is the blob that passes from one step of a job with a checker to the next.
type checkerState struct {
	Search readset.Search
	Timing readset.Timing
	// Shards and Precount are the results of the target, if the trace has one.
	Shards   []shardResult
	Precount tally.Precount
	// Files is the blob of the target's fileview.Description, or zero.
	Files digest.Hash
	// Replays holds the whole images of the explanation and the audit so far, by the hash of the request.
	Replays map[digest.Hash]protocol.ReplayResult
	// PublishedDamageCount is set by publishEarlyFindings.
	PublishedDamageCount int
	// HasHandledUncrashedFailure is set by handleUncrashedFailure.
	HasHandledUncrashedFailure bool
}

// checkerRuns selects the requests from First up to End in the round of a checkerState.
type checkerRuns struct {
	State      digest.Hash
	First, End int
}

type checkerOutput struct {
	First  int
	Runs   []readset.Run
	Timing readset.Timing
}

// checkerUnit is a classUnit that runs the trace's checker.
type checkerUnit struct {
	*classUnit
	checkerState
	source readset.Source
	// sectors is nil if the trace has no target.
	sectors  *fileview.SectorTable
	runner   *readset.Runner
	deadline time.Time
	// hasProgressed is whether the unit has added a run or a replay to the state.
	hasProgressed bool
	// isAuditingObserver makes replays run the checker, although a run with equal observations is known.
	isAuditingObserver bool
}

var errUnitDeadline = errors.New("the unit has reached its deadline")

// startCheckerSearch follows the exploration of the target, if the trace has one.
func (u *classUnit) startCheckerSearch(state checkerState) (job.Result, error) {
	if !u.spec.Target.IsZero() {
		client, err := u.startTarget(protocol.Explorer)
		if err != nil {
			return job.Result{}, err
		}
		description, err := client.DescribeFiles(explore.Options{RunBudget: max(u.spec.Options.RunBudget, describeRunBudget)})
		if u.closeTarget(client); err != nil {
			return job.Result{}, err
		}
		if state.Files, err = u.encodeBlob(description); err != nil {
			return job.Result{}, err
		}
	}
	return u.runWithChecker(state, (*checkerUnit).continueSearch)
}

// openSource returns the files that the checker sees: the recovered ones of the target, or else the disks.
func (c *checkerUnit) openSource() (readset.Source, error) {
	if c.Files.IsZero() {
		g, err := graphs.getGraph(c.spec, c.tracePath)
		if err != nil {
			return nil, err
		}
		return image.NewBuilder(g), nil
	}
	var description fileview.Description
	if err := c.decodeBlob(c.Files, &description); err != nil {
		return nil, err
	}
	recorded, err := trace.ReadFile(c.tracePath)
	if err != nil {
		return nil, err
	}
	c.sectors = fileview.NewSectorTable(recorded)
	if err := c.sectors.ExpandDescription(description); err != nil {
		return nil, &protocol.TargetError{Message: err.Error()}
	}
	view, err := fileview.NewView(c.graph, description)
	if err != nil {
		return nil, &protocol.TargetError{Message: err.Error()}
	}
	return view, nil
}

// runWithChecker calls execute with a checkerUnit in state.
func (u *classUnit) runWithChecker(state checkerState, execute func(*checkerUnit) (job.Result, error)) (result job.Result, err error) {
	c := &checkerUnit{classUnit: u, checkerState: state, deadline: time.Now().Add(checkerUnitTime)}
	if c.source, err = c.openSource(); err != nil {
		return job.Result{}, err
	}
	c.runner = readset.NewRunner(u.graph, c.source, u.spec, u.environment)
	defer func() {
		u.summary.Statistics.CPUSeconds += c.runner.Close()
		u.summary.Statistics.ReplayCount += c.runner.ReplayCount
		u.summary.AddCoverage(c.runner.ListCoverage()...)
	}()
	return execute(c)
}

func (u *classUnit) executeCheckerRuns(part checkerRuns) (job.Result, error) {
	var state checkerState
	if err := u.decodeBlob(part.State, &state); err != nil {
		return job.Result{}, err
	}
	return u.runWithChecker(state, func(c *checkerUnit) (job.Result, error) {
		runs, err := c.runner.RunRequests(u.ctx, &c.Search, part.First, part.End, c.deadline)
		if err != nil {
			return job.Result{}, err
		}
		hash, err := u.encodeBlob(checkerOutput{part.First, runs, c.runner.Timing})
		part.First += len(runs)
		return job.Result{Outputs: []digest.Hash{hash}, Children: c.splitRuns(part, len(runs)/2+1)}, err
	})
}

func (u *classUnit) executeCheckerStep(stateHash digest.Hash) (job.Result, error) {
	var state checkerState
	if err := u.decodeBlob(stateHash, &state); err != nil {
		return job.Result{}, err
	}
	var outputs []checkerOutput
	for _, hash := range u.blobs {
		if !slices.Contains(state.listBlobs(stateHash), hash) {
			outputs = append(outputs, checkerOutput{})
			if err := u.decodeBlob(hash, &outputs[len(outputs)-1]); err != nil {
				return job.Result{}, err
			}
		}
	}
	slices.SortFunc(outputs, func(a, b checkerOutput) int { return cmp.Compare(a.First, b.First) })
	var runs []readset.Run
	for _, output := range outputs {
		runs, state.Timing = append(runs, output.Runs...), state.Timing.MergeTiming(output.Timing)
	}
	if len(runs) != len(state.Search.Round) {
		return job.Result{Error: fmt.Sprintf("a round has %d runs of the checker, expected %d", len(runs), len(state.Search.Round))}, nil
	}
	state.Search.AddRuns(runs)
	return u.runWithChecker(state, (*checkerUnit).continueSearch)
}

// listBlobs returns the blobs that a unit reads if s is stored as stateHash.
func (s *checkerState) listBlobs(stateHash digest.Hash) []digest.Hash {
	return []digest.Hash{stateHash, s.Files}
}

func (c *checkerUnit) splitRuns(whole checkerRuns, partLength int) (units []job.Unit) {
	partLength = max(partLength, (whole.End-whole.First)/maxCheckerPartCount+1)
	for first := whole.First; first < whole.End; first += partLength {
		part := checkerRuns{whole.State, first, min(first+partLength, whole.End)}
		units = append(units, checkerRunsKind.NewUnit(part, c.listBlobs(whole.State)...))
	}
	return units
}

// continueSearch runs small rounds itself, and leaves the first large one to other units.
func (c *checkerUnit) continueSearch() (job.Result, error) {
	for {
		if c.hasNewUncrashedFailure() {
			return c.handleUncrashedFailure()
		}
		// One damage at a time, so that the first finding does not wait for the shrinking of the others.
		if part, damageCount := c.Search.SelectEarlyFailures(c.PublishedDamageCount + 1); damageCount > c.PublishedDamageCount {
			return c.publishEarlyFindings(part, damageCount)
		}
		if c.Search.PlanRound(c.graph, c.spec); len(c.Search.Round) == 0 {
			return c.explainSearch()
		}
		// A unit spends at most a fifth of its time on starting the checker.
		timing := c.Timing.MergeTiming(c.runner.Timing)
		unitTime := max(4*timing.GetStartTime(), minCheckerUnitTime)
		if len(c.Search.Runs) < urgentRunCount {
			unitTime = min(unitTime, urgentUnitTime)
		}
		partLength := int(unitTime/timing.GetRunTime()) + 1
		runCount := len(c.Search.Round)
		if timing.RunCount < measuredRunCount {
			runCount = 1
		}
		if runCount > partLength*3/2 || c.isPastDeadline() {
			return c.storeState(partLength)
		}
		runs, err := c.runner.RunRequests(c.ctx, &c.Search, 0, runCount, c.deadline)
		if err != nil {
			return job.Result{}, err
		}
		c.Search.AddRuns(runs)
		c.hasProgressed = true
	}
}

func (c *checkerUnit) isPastDeadline() bool { return c.hasProgressed && time.Now().After(c.deadline) }

// storeState returns the units that run the current round in parts of partLength, and then continue.
func (c *checkerUnit) storeState(partLength int) (job.Result, error) {
	c.Timing = c.Timing.MergeTiming(c.runner.Timing)
	hash, err := c.encodeBlob(c.checkerState)
	step := checkerStepKind.NewUnit(hash, c.listBlobs(hash)...)
	if len(c.Search.Round) == 0 {
		return job.Result{Children: []job.Unit{step}}, err
	}
	return job.Result{Children: c.splitRuns(checkerRuns{hash, 0, len(c.Search.Round)}, partLength), Join: &step}, err
}

// publishEarlyFindings reports the confirmed findings of the runs so far. explainSearch adds their states.
func (c *checkerUnit) publishEarlyFindings(part *readset.Search, damageCount int) (job.Result, error) {
	table := guard.NewTable(c.graph)
	var explorations []explore.ExportedResult
	for _, explored := range c.Shards {
		explorations = append(explorations, explored.Exploration)
	}
	classes, err := explore.ImportShards(table, append(explorations, c.runner.GetClasses(part, table, nil).Export(table))...)
	if err != nil {
		return job.Result{}, &protocol.TargetError{Message: err.Error()}
	}
	c.installReplays()
	coverage := c.summary.Coverage
	explanation, err := c.explainClasses(table, classes, nil)
	if c.summary.Coverage = coverage; err == nil && !explanation.IsOverReplayBudget {
		err = c.confirmFindings(slices.DeleteFunc(explanation.Categories, func(category explain.Category) bool {
			return category.Finding == nil || category.Finding.Layer != string(task.Application)
		}))
	}
	switch {
	case err == nil:
		c.PublishedDamageCount = damageCount
	case errors.Is(err, errUnitDeadline):
		c.summary.Findings = nil
	default:
		return job.Result{}, err
	}
	return c.storeState(0)
}

// explainSearch joins the classes of the checker with those of the target. The explanation is deterministic, so a
// unit that reaches its deadline stores its replays, and the next one repeats it up to that point without any.
func (c *checkerUnit) explainSearch() (job.Result, error) {
	table := guard.NewTable(c.graph)
	classes := c.runner.GetClasses(&c.Search, table, nil)
	pairs := explain.SelectSamples(table, classes, explain.SamplePlan{Budget: audit.GetBudget(c.spec.Execution)})
	shards := slices.Clone(c.Shards)
	for index := range shards {
		for _, s := range shards[index].Samples {
			if len(s.Verdict.Failures) > 0 {
				pairs = append(pairs, s.Pair)
			}
		}
		shards[index].Samples = nil // They lack the checker's verdict.
	}
	c.installReplays()
	samples, err := c.replayCheckerSamples(pairs)
	var result job.Result
	if err == nil {
		// A failing sample can refute a declaration.
		if failingPairs := listFailingPairs(samples); len(failingPairs) > 0 && c.Search.HasDeclarations() {
			classes = c.runner.GetClasses(&c.Search, table, failingPairs)
		}
		result, err = c.joinShards(append(shards, shardResult{Exploration: classes.Export(table), Samples: samples}), c.Precount)
	}
	if errors.Is(err, errUnitDeadline) {
		c.summary.Findings, c.summary.Coverage = nil, nil
		return c.storeState(0)
	}
	if c.summary.Statistics.RunCount += int64(len(c.Search.Runs)); err != nil {
		return result, err
	}
	coverage, err := c.runner.DescribeWidestRead(c.ctx, &c.Search)
	c.summary.AddCoverage(coverage...)
	return result, err
}

func listFailingPairs(samples []sample) (pairs []persistence.Set) {
	for _, s := range samples {
		if len(s.Verdict.Failures) > 0 && s.Verdict.Failures[0].Layer == task.Application {
			pairs = append(pairs, s.Pair)
		}
	}
	return pairs
}

// replayCheckerSamples replays each of pairs. Only those of the first execution test the observer, which is the same in all others.
func (c *checkerUnit) replayCheckerSamples(pairs []persistence.Set) ([]sample, error) {
	if c.spec.Execution > 0 {
		return c.replaySamples(pairs)
	}
	// The first sample runs the checker as a user does, without a fork.
	verdict, err := c.replayOnDisk(protocol.ReplayRequest{Set: pairs[0]})
	samples := []sample{{pairs[0], verdict}}
	defer func() { c.isAuditingObserver = false }()
	for index := 1; err == nil && index < len(pairs); index++ {
		c.isAuditingObserver = index%observerAuditInterval == 1
		var replayed []sample
		replayed, err = c.replaySamples(pairs[index : index+1])
		samples = append(samples, replayed...)
	}
	return samples, err
}

// installReplays makes the explanation and the audit run the checker. If the target passes every crash, shrinking needs no recovery.
func (c *checkerUnit) installReplays() {
	c.replayWithChecker = func(request protocol.ReplayRequest) (protocol.ReplayResult, error) {
		return c.replayOnce(request, false, c.replayRequest)
	}
	if !slices.ContainsFunc(c.Shards, func(explored shardResult) bool { return len(explored.Exploration.Leaves) > 0 }) {
		c.judgeWithChecker = func(pair persistence.Set) ([]task.Failure, error) {
			result, err := c.replayOnce(protocol.ReplayRequest{Set: pair}, true, c.judgeClass)
			return result.Failures, err
		}
	}
}

func (c *checkerUnit) judgeClass(request protocol.ReplayRequest) (result protocol.ReplayResult, err error) {
	damage, err := c.runner.JudgePair(c.ctx, &c.Search, request.Set)
	if damage != "" {
		result.Failures = []task.Failure{{Layer: task.Application, Damage: damage}}
	}
	return result, err
}

// replayOnce returns the result of replay, from c.Replays if possible.
func (c *checkerUnit) replayOnce(
	request protocol.ReplayRequest, isClass bool, replay func(protocol.ReplayRequest) (protocol.ReplayResult, error),
) (result protocol.ReplayResult, err error) {
	key := digest.HashBytes(codec.MustMarshal([]any{request.Set, request.Restart, request.References, request.Directory != "", isClass}))
	if known, isKnown := c.Replays[key]; isKnown {
		return known, nil
	}
	if c.isPastDeadline() {
		return result, errUnitDeadline
	}
	if result, err = replay(request); err != nil {
		return result, err
	}
	if c.Replays == nil {
		c.Replays = map[digest.Hash]protocol.ReplayResult{}
	}
	c.Replays[key], c.hasProgressed = result, true
	return result, nil
}

func (c *checkerUnit) replayRequest(request protocol.ReplayRequest) (result protocol.ReplayResult, err error) {
	var files *image.Image
	if c.Files.IsZero() {
		files = c.source.Build(request.Set)
	} else if err = c.prepareAuditor(request); err == nil {
		result, files, err = checker.ReplayOnTarget(c.auditor, c.graph, c.sectors, request)
	}
	if files == nil {
		return result, err
	}
	checkImage := c.runner.CheckImage
	if request.Directory != "" {
		checkImage = c.runner.ConfirmImage
	} else if c.isAuditingObserver {
		checkImage = c.runner.AuditImage
	}
	failure, err := checkImage(c.ctx, request.Set, files)
	if failure != nil {
		result.Failures = append(result.Failures, *failure)
	}
	if err == nil && request.Directory != "" {
		result.DamagedFiles, err = c.listDamagedFiles(request)
	}
	return result, err
}
