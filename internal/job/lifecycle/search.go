package lifecycle

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
)

// The budget of a search is baseBudget, plus one unit per node of the graph. A scenario costs the size
// of its image in nodes, and the recovery of a candidate 1/probeDivisor of that. See journal/life-cycle.md.
const (
	baseBudget   = 40_000
	probeDivisor = 8
)

// Features is a set of hashes of what earlier searches have covered. Searches that share one skip
// the candidates and representatives that they have in common.
type Features map[uint64]struct{}

// search is the state of one call of Search.
type search struct {
	*Runner
	features Features
	// seed separates the features of different models.
	seed uint64
	// layerLimit is the index of the lowest layer with a finding.
	layerLimit int
	firstSyncs map[localPath]int32
	// initialSize is the cost of the initial disks and of the client calls.
	initialSize, budget int64
	result              protocol.LifecycleResult
	summary             report.Summary
	err                 error
}

// Search evaluates the life cycle after representative crashes, and returns at most one finding per
// layer. It adds to features. A program without Recover has no life cycle.
func (r *Runner) Search(request protocol.LifecycleRequest, features Features) (protocol.LifecycleResult, error) {
	s := &search{Runner: r, features: features, layerLimit: task.LayerCount, budget: baseBudget + int64(r.graph.GetNodeCount())}
	if r.program.Recover == nil {
		s.addCoverage("second crashes were not searched, because the target declares no Recover function", 0, "")
		return s.result, nil
	}
	if request.FailedLayer != "" {
		s.setFailedLayer(request.FailedLayer)
	}
	t := r.graph.Trace
	for _, server := range t.Servers {
		s.seed = xxh3.HashStringSeed(server.Model, s.seed+uint64(server.SectorSize))
	}
	s.initialSize = int64(len(t.Calls) + len(t.Setup))
	for index := range t.Setup {
		s.initialSize += int64(2 * len(t.Setup[index].Data) / t.Servers[t.Setup[index].Process].SectorSize)
	}
	for _, crash := range request.FailedSamples {
		s.checkEntryPoint(crash)
	}
	if s.layerLimit == 0 {
		return s.result, nil
	}
	s.firstSyncs = indexFirstSyncs(t)
	var earlier []persistence.Set
	persistNodes := r.graph.NewPersistSet()
	for crash := range s.listCandidates() {
		state := slices.Clone(crash)
		state.Intersect(persistNodes)
		if !slices.ContainsFunc(earlier, func(other persistence.Set) bool { return slices.Equal(other, state) }) {
			earlier = append(earlier, state)
			s.evaluateCandidate(crash)
		}
		if s.layerLimit == 0 || s.err != nil || s.budget < 0 {
			break
		}
	}
	return s.result, s.err
}

func (s *search) hasFeature(feature string) bool {
	_, isKnown := s.features[xxh3.HashStringSeed(feature, s.seed)]
	return isKnown
}

// addFeature reports whether feature is new.
func (s *search) addFeature(feature string) bool {
	count := len(s.features)
	s.features[xxh3.HashStringSeed(feature, s.seed)] = struct{}{}
	return len(s.features) > count
}

// addFeatures reports whether one of features is new under prefix.
func (s *search) addFeatures(prefix string, features []string) (hasNew bool) {
	for _, feature := range features {
		hasNew = s.addFeature(prefix+"\x00"+feature) || hasNew
	}
	return hasNew
}

func (s *search) addCoverage(text string, count int64, item string) {
	entry := report.CoverageEntry{Kind: report.SecondCrashes, Text: text, Count: count}
	if item != "" {
		entry.Items = []string{item}
	}
	s.summary.AddCoverage(entry)
	s.result.Coverage = s.summary.Coverage
}

// setFailedLayer ends the scenarios of layer and of those above it.
func (s *search) setFailedLayer(layer task.Layer) {
	s.layerLimit = min(s.layerLimit, layer.GetIndex())
	for _, scenario := range s.program.Scenarios {
		if scenario.Layer.GetIndex() >= s.layerLimit {
			s.addCoverage("restart scenarios that are not searched until the findings are fixed", 0, scenario.Name)
		}
	}
}

// chargeBudget reports whether cost is within the budget.
func (s *search) chargeBudget(cost int64, name string) bool {
	if cost > s.budget {
		s.addCoverage("restarts that were left out, because their images exceed the budget", 1, name)
		return false
	}
	s.budget -= cost
	return true
}

// evaluateCandidate runs the scenarios for which crash is a representative.
func (s *search) evaluateCandidate(crash persistence.Set) {
	size := s.initialSize + int64(crash.CountNodes())
	if !s.chargeBudget(size/probeDivisor, "") {
		s.budget = -1
		return
	}
	recovered := task.Image{Disks: s.builder.Build(crash).GetDisks(), HasExecuted: newCutPredicate(s.graph, crash)}
	calls, result := traceRecovery(recovered.Disks, s.program.Recover)
	changes := s.listChanges(calls, recovered.HasExecuted)
	if !hasPassed(result) || s.addFeatures("entry point", s.listDeviations(crash, calls)) {
		if s.checkEntryPoint(crash); !hasPassed(result) {
			return
		}
	}
	changes = append(changes, s.listVolatileChanges(crash, calls, changes)...)
	for index := range s.program.Scenarios {
		scenario := &s.program.Scenarios[index]
		if scenario.Layer.GetIndex() >= s.layerLimit {
			continue
		}
		features := []string{""}
		if scenario.FollowsRecovery {
			features = append(features, changes...)
		}
		if scenario.ListFeatures != nil {
			result = runAsTask(scenario.Name, scenario.Layer, recovered.Disks, func(disks []disk.Disk) error {
				features = append(features, scenario.ListFeatures(task.Image{Disks: disks, HasExecuted: recovered.HasExecuted})...)
				return nil
			})
			features = append(features, strconv.FormatBool(hasPassed(result)))
		}
		if scenario.FollowsCalls {
			features = append(features, s.listCallPairs(crash, scenario)...)
		}
		if s.addFeatures(scenario.Name, features) && s.chargeBudget(size, scenario.Name) {
			s.err = errors.Join(s.err, s.runScenario(crash, scenario))
		}
	}
}

func describeChange(call *record.DiskCall) string {
	return call.Site.File + ":" + strconv.Itoa(call.Site.Line) + " " + call.Event.Op.String() + describeOffset(call.Event.Offset)
}

// localPath is a file or a directory on one server.
type localPath struct {
	server int32
	path   string
}

// indexFirstSyncs maps each path to its first sync call, or to trace.None if the setup has made it.
func indexFirstSyncs(t *trace.Trace) map[localPath]int32 {
	firstSyncs := map[localPath]int32{}
	for index := len(t.Events) - 1; index >= 0; index-- {
		if event := &t.Events[index]; event.Op.IsSync() {
			firstSyncs[localPath{event.Process, event.Path}] = int32(index)
		}
	}
	for index := range t.Setup {
		firstSyncs[localPath{t.Setup[index].Process, t.Setup[index].Path}] = trace.None
	}
	return firstSyncs
}

// listChanges returns the distinct sites at which calls change a disk. A site also counts separately
// if it changes a path that had been synced, because only there it can damage durable data.
func (s *search) listChanges(calls []record.DiskCall, hasExecuted func(event int32) bool) (changes []string) {
	for index := range calls {
		call := &calls[index]
		if call.Event.Op.IsSync() {
			continue
		}
		changes = append(changes, describeChange(call))
		if sync, isSynced := s.firstSyncs[localPath{call.Event.Process, call.Event.Path}]; isSynced && (sync == trace.None || hasExecuted(sync)) {
			changes = append(changes, describeChange(call)+" after a sync")
		}
	}
	slices.Sort(changes)
	return slices.Compact(changes)
}

// listDeviations returns the sites at which Recover, which made calls, makes more or fewer changes
// than the recovery phases that the class engine has evaluated.
func (s *search) listDeviations(crash persistence.Set, calls []record.DiskCall) (deviations []string) {
	phaseCalls, _ := record.TraceDisks(s.builder.Build(crash).GetDisks(), func(disks []disk.Disk) error {
		task.RunProgram(task.Program{Recovery: s.program.Recovery}, disks, nil)
		return nil
	})
	surplus := map[string]int{}
	for sign, list := range map[int][]record.DiskCall{1: calls, -1: phaseCalls} {
		for index := range list {
			if !list[index].Event.Op.IsSync() {
				surplus[describeChange(&list[index])] += sign
			}
		}
	}
	for change, count := range surplus {
		if count != 0 {
			deviations = append(deviations, change+strconv.FormatBool(count > 0))
		}
	}
	return deviations
}

// listVolatileChanges pairs each change of a recovery with the last operation that a second crash can lose on each server.
func (s *search) listVolatileChanges(crash persistence.Set, calls []record.DiskCall, changes []string) (pairs []string) {
	for server, isVolatile := range findVolatileServers(s.graph, crash, calls) {
		if !isVolatile {
			continue
		}
		t := s.graph.Trace
		event := &t.Events[findUnsyncedEvent(s.graph, crash, int32(server))]
		unsynced := describeChange(&record.DiskCall{Event: *event, Site: getSite(t, event.Site)})
		if event.Call != trace.None {
			unsynced += t.Calls[event.Call].Name
		}
		for _, change := range changes {
			pairs = append(pairs, change+" after "+unsynced)
		}
	}
	return pairs
}

// listCallPairs returns the sites of the consecutive client calls that scenario makes after crash.
func (s *search) listCallPairs(crash persistence.Set, scenario *task.Scenario) (pairs []string) {
	second, result := s.recordRestart(crash, s.builder.Build(crash).GetDisks(), scenario)
	if second == nil {
		return []string{fmt.Sprint("fails: ", len(result.Failures) > 0)}
	}
	var previous trace.Site
	for _, call := range second.recorded.Calls {
		site := getSite(second.recorded, call.Site)
		pairs, previous = append(pairs, fmt.Sprint(previous, site, s.hasExecutedMark(crash))), site
	}
	return pairs
}

// hasExecutedMark reports whether the program had promised anything before crash.
func (s *search) hasExecutedMark(crash persistence.Set) bool {
	for node := range crash.GetNodes() {
		if s.graph.Trace.Events[s.graph.GetEvent(node)].Op == trace.Mark {
			return true
		}
	}
	return false
}

// runScenario restarts after crash, and evaluates all second crashes.
func (s *search) runScenario(crash persistence.Set, scenario *task.Scenario) error {
	const limitText = "restarts that exceeded a limit, so that not all their second crashes were evaluated"
	second, result := s.recordRestart(crash, s.builder.Build(crash).GetDisks(), scenario)
	if len(result.Failures) > 0 {
		s.addScenarioFinding(crash, scenario, result.Failures[0])
		return nil
	}
	if second == nil {
		s.addCoverage(limitText, 1, result.Limits[0].Error())
		return nil
	}
	if err := second.buildGraph(); err != nil {
		return err
	}
	category, runCount, err := second.findFailure()
	switch s.result.RunCount += runCount; {
	case category.Finding != nil:
		s.addSecondCrashFinding(second, *category.Finding)
	case category.Limit != nil:
		s.addCoverage(limitText, 1, category.Limit.Error())
	default:
		s.addCoverage("restarts from representative states, each with all its second crashes", 1, scenario.Name)
	}
	return err
}
