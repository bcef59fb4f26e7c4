package lifecycle

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/ownership"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/task"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// Costs are logical, in units of about 1 µs. See journal/second-crash-classes.md.
const (
	// For each run of the run budget, every membersPerBudget members may cost baseCostPerRun, and 1 more per nodesPerCost nodes of the graph.
	baseCostPerRun, nodesPerCost, membersPerBudget = 1000, 8, 64
	// workPerCost converts explore.Work.
	workPerCost, solverStepsPerCost = 1000, 16
	// smallMemberSize is the largest size of a member whose image is hashed, and interpreted once more for its cost.
	// In a larger one each would take as long as its second crashes.
	smallMemberSize = 8000
)

// exhaustiveCrashLimit is the number of first crashes of the largest workload or independent rank all of whose members are required.
// It is a variable so that a test can lower it.
var exhaustiveCrashLimit = 1000

// changePhase has one task per kind of change, which fails, so that the leaves are the classes.
const changePhase = "scenario-change"

var reportingPhase = task.Phase{Name: changePhase, Run: func(_ task.Context, key string) error {
	return &task.Failure{Damage: changePhase, File: key}
}}

// budgetReason is the task.LimitError.Reason of the classes whose required members were not all searched.
const budgetReason = "the search for second crashes is incomplete (run budget)"

// solverBudgetReason is that of the classes for which the solver could not decide whether a required member exists.
const solverBudgetReason = "no first crash was found for a change (solver budget)"

// classSearch evaluates the second crashes of a scenario with task.Scenario.BuildClassifier.
type classSearch struct {
	*search
	scenario     *task.Scenario
	cost, budget int64
	// interpretationCost estimates what the oracle of one member costs apart from its disk calls.
	interpretationCost int64
	// needsPreimages means that the classifier has compared SHA-256 sums, and that the files may hold some.
	// Unlike a CRC, one cannot be decided without its preimage.
	needsPreimages bool
	persistNodes   persistence.Set
	markNodes      []persistence.Node
	// isListed holds the crashed images, and isSearched the recovered ones.
	isListed, isSearched map[memberKey]bool
	// ranks is nil if all ranks restart together. hasRankState holds the states of the members so far.
	ranks        *rankIndex
	hasRankState map[rankState]bool
}

// memberKey is equal for first crashes that have the same second crashes and verdicts.
type memberKey struct {
	image digest.Hash
	// marks also has the ranks.
	marks string
}

func (s *search) newClassSearch(scenario *task.Scenario, budget int64) *classSearch {
	c := &classSearch{search: s, scenario: scenario, budget: budget, isListed: map[memberKey]bool{}, isSearched: map[memberKey]bool{}}
	c.persistNodes = s.graph.NewPersistSet()
	for index := range s.graph.Trace.Events {
		if s.graph.Trace.Events[index].Op == trace.Mark {
			c.markNodes = append(c.markNodes, s.graph.GetEventNode(int32(index)))
		}
	}
	return c
}

// searchClasses runs scenario on members of each class of first crashes after which it changes a disk.
func (s *search) searchClasses(scenario *task.Scenario) {
	runBudget := min(cmp.Or(s.runBudget, explore.DefaultRunBudget), 1<<30)
	c := s.newClassSearch(scenario, runBudget*int64(baseCostPerRun+s.graph.GetNodeCount()/nodesPerCost))
	allSubsets := listAllSubsets(s.graph, c.listIndependentNodes()[0], exhaustiveCrashLimit)
	if s.program.SelectRanks != nil && allSubsets == nil && !s.result.Progress.HasDependentRanks {
		c.ranks, c.hasRankState = newRankIndex(s.graph), map[rankState]bool{}
	}
	selector := newMemberSelector(s.table, c.findClasses(allSubsets != nil))
	members := c.listMembers(selector, allSubsets)
	for _, class := range slices.Compact(selector.undecidedClasses) {
		c.addLimit(task.LimitError{Reason: solverBudgetReason, Source: c.scenario.Name}, class)
	}
	if c.ranks != nil { // A part then needs the preimages of few ranks.
		slices.SortStableFunc(members, func(a, b classMember) int { return cmp.Compare(a.ranks[0], b.ranks[0]) })
	}
	c.budget *= int64(1 + len(members)/membersPerBudget)
	c.searchMembers(members)
}

// listMembers returns the distinct members that a job cannot pass without. allSubsets, unless nil, describes all crashes.
func (c *classSearch) listMembers(selector *memberSelector, allSubsets [][]persistence.Node) (members []classMember) {
	if len(selector.classes) == 0 {
		return nil
	}
	members = c.removeDuplicates(append(selector.listBoundaryMembers(), selector.listExamples()...))
	addCrash := func(crash persistence.Set) {
		if !c.hasNewRankState(crash) {
			return
		}
		hasCrash := func(class changeClass) bool { return c.table.Evaluate(class.guard, crash) }
		if index := slices.IndexFunc(selector.classes, hasCrash); index >= 0 {
			members = append(members, c.removeDuplicates([]classMember{{crash: crash, class: selector.classes[index].guard}})...)
		}
	}
	for _, subset := range allSubsets {
		addCrash(buildSmallestCrash(c.graph, subset))
	}
	if allSubsets != nil || c.isFurtherExecution() {
		return members
	}
	if addCrash(c.graph.NewSet()); c.ranks != nil {
		for crash := range c.ranks.iterateAllCrashes(c.graph, exhaustiveCrashLimit) {
			addCrash(crash)
		}
	}
	for atCut := range selector.iterateCutMembers() {
		members = append(members, c.removeDuplicates(atCut)...)
	}
	for crash := range iterateLostCallCrashes(c.graph) {
		addCrash(crash)
	}
	for _, nodes := range c.listIndependentNodes() {
		for _, crash := range listWholeCallCrashes(c.graph, nodes, exhaustiveCrashLimit) {
			addCrash(crash)
		}
	}
	return members
}

// listIndependentNodes returns the marks and persist nodes on which each independent rank depends, or else one list of all.
func (c *classSearch) listIndependentNodes() (lists [][]persistence.Node) {
	if c.ranks == nil {
		return append(lists, slices.AppendSeq(slices.Clone(c.markNodes), c.persistNodes.GetNodes()))
	}
	for rank := range c.ranks.sizes {
		lists = append(lists, slices.Concat(c.ranks.nodes[rank], c.ranks.nodes[len(c.ranks.sizes)]))
	}
	return lists
}

func (r *Runner) runClassifier(table *guard.Table, scenario *scenarioView, runBudget int64) (explore.Result, error) {
	r.raisePreimageLevel(scenario, classifierPreimages)
	phases := append(scenario.BuildClassifier(changePhase), reportingPhase)
	program := task.Program{Recovery: r.program.Recovery, Oracle: phases}
	return explore.FindClasses(table, program, explore.Options{RunBudget: runBudget, SkipsLossSearch: true})
}

func comparesChecksums(explored explore.Result, algorithm checksum.Algorithm) bool {
	return slices.ContainsFunc(explored.Coverage, func(entry task.Coverage) bool { return entry == algorithm.GetCoverage(entry.Item) })
}

// listClassifications returns the results of the classifier. Unless they are known, it explores it, by groups of ranks if it can.
func (c *classSearch) listClassifications() (results []explore.Result) {
	progress := &c.result.Progress
	for _, exported := range progress.Classifications {
		result, err := explore.ImportShards(c.table, exported)
		results, c.err = append(results, result), errors.Join(c.err, err)
	}
	if results != nil {
		return results
	}
	for _, ranks := range c.listRankGroups() {
		scenario := c.selectRanks(c.scenario, ranks)
		result, err := c.runClassifier(c.table, scenario, c.runBudget)
		results, c.err, c.result.RunCount = append(results, result), errors.Join(c.err, err), c.result.RunCount+result.RunCount
		if !scenario.isIndependent() || ranks != nil && !c.hasIndependentOracle(scenario) {
			c.ranks, progress.HasDependentRanks = nil, true
			return c.listClassifications()
		}
	}
	for index := 0; c.isSpeculative && index < len(results); index++ {
		progress.Classifications = append(progress.Classifications, exportClassification(c.table, results[index].Leaves, results[index]))
	}
	return results
}

func (c *classSearch) listRankGroups() [][]int {
	if c.ranks == nil {
		return [][]int{nil}
	}
	return ownership.GroupRanks(c.ranks.sizes, rankGroupSize)
}

// addInterruptedClasses adds a class for each task.Interruption that fails after some first crashes.
// Where that exceeds a limit, only the other classes give members.
func (c *classSearch) addInterruptedClasses(alternatives map[string][]guard.Guard) {
	options := explore.Options{RunBudget: c.runBudget, SkipsLossSearch: true, EndsPhaseAtLimit: true}
	changeKeys := slices.Collect(maps.Keys(alternatives))
	for _, ranks := range c.listRankGroups() {
		for _, interruption := range task.ListInterruptions(c.selectRanks(c.scenario, ranks).BuildClassifier(changePhase), changeKeys) {
			explored, err := explore.FindClasses(c.table, task.Program{Recovery: c.program.Recovery, Oracle: interruption.Oracle}, options)
			c.err, c.result.RunCount = errors.Join(c.err, err), c.result.RunCount+explored.RunCount
			for _, leaf := range explored.Leaves {
				if leaf.Failure != nil { // The key sorts last, so that it gives a witness only where no other class does.
					key := "\xff" + interruption.Name + explore.RemoveDigits(leaf.Failure.Message)
					alternatives[key] = append(alternatives[key], leaf.Guard)
				}
			}
		}
	}
}

// hasIndependentOracle runs the check of a group on all first crashes. The classifier runs only its restart.
func (c *classSearch) hasIndependentOracle(scenario *scenarioView) bool {
	explored, err := c.exploreOracle(scenario, c.runBudget)
	c.err, c.result.RunCount = errors.Join(c.err, err), c.result.RunCount+explored.RunCount
	return scenario.isIndependent() && !slices.ContainsFunc(explored.Leaves, func(leaf explore.Leaf) bool { return leaf.Limit != nil })
}

func exportClassification(table *guard.Table, leaves []explore.Leaf, explored explore.Result) explore.ExportedResult {
	return explore.Result{Leaves: leaves, Coverage: explored.Coverage}.Export(table)
}

// findClasses returns the classes of the scenario without the first crashes that do not pass. Some may be empty.
func (c *classSearch) findClasses(isExhaustive bool) (classes []changeClass) {
	solver, alternatives := c.table.NewSolver(), map[string][]guard.Guard{}
	var leaves []explore.Leaf
	for _, result := range c.listClassifications() {
		leaves, c.needsPreimages = append(leaves, result.Leaves...), c.needsPreimages || comparesChecksums(result, checksum.SHA256)
	}
	isSHA256 := func(computed sdktrace.Checksum) bool {
		return checksum.Algorithm(computed.Algorithm) == checksum.SHA256
	}
	c.needsPreimages = c.needsPreimages && slices.ContainsFunc(c.graph.Trace.Checksums, isSHA256)
	for _, leaf := range leaves {
		switch {
		case leaf.Limit != nil:
			if solver.Solve(c.table.And(leaf.Guard, c.passing), pointSolverBudget, nil) != guard.Unsatisfiable {
				c.addLimit(*leaf.Limit, leaf.Guard)
			}
		case leaf.Failure.Damage == changePhase:
			alternatives[leaf.Failure.File] = append(alternatives[leaf.Failure.File], leaf.Guard)
		}
	}
	if !isExhaustive {
		c.addInterruptedClasses(alternatives)
	}
	for _, key := range slices.Sorted(maps.Keys(alternatives)) {
		class := changeClass{guard: c.table.And(c.table.Or(alternatives[key]...), c.passing)}
		for _, alternative := range alternatives[key] {
			class.alternatives = append(class.alternatives, c.table.And(alternative, c.passing))
		}
		classes = append(classes, class)
	}
	return classes
}

// getMemberKey uses the state of a large member in place of hashImage.
func (c *classSearch) getMemberKey(member classMember, hashImage func(persistence.Set) digest.Hash) memberKey {
	crash := member.crash
	marks := make([]byte, len(c.markNodes))
	for index, node := range c.markNodes {
		if crash.Contains(node) {
			marks[index] = 1
		}
	}
	marks = fmt.Append(marks, member.ranks)
	if c.getImageSize(member) <= smallMemberSize {
		return memberKey{hashImage(crash), string(marks)}
	}
	var state []byte
	for index, word := range crash {
		state = binary.LittleEndian.AppendUint64(state, word&c.persistNodes[index])
	}
	return memberKey{digest.HashBytes(state), string(marks)}
}

// removeDuplicates deletes the members that have the image and the marks of an earlier one, of any call, and divides the rest.
func (c *classSearch) removeDuplicates(members []classMember) []classMember {
	return c.divideByRank(slices.DeleteFunc(members, func(member classMember) bool {
		count := len(c.isListed)
		c.isListed[c.getMemberKey(member, c.builder.Hash)] = true
		return len(c.isListed) == count
	}))
}

// searchMembers searches required members, or leaves them to parts once their estimated cost exceeds that of one.
func (c *classSearch) searchMembers(members []classMember) {
	var searchedSize, remainingSize int64
	for _, member := range members {
		remainingSize += c.getMemberSize(member)
	}
	// With an unexplorable state the job cannot pass, and most members would spend a whole run budget on the same limit.
	hasLimit := func() bool { return c.hasUnexploredCrash || len(c.limits)+len(c.result.ClassLimits) > 0 }
	estimatedCost := costPerSize * remainingSize
	if c.needsPreimages && c.ranks == nil {
		estimatedCost *= hashingCostFactor
	}
	if c.maySplit && !hasLimit() && !c.isPart && c.err == nil && estimatedCost > 4*partCost/3 {
		c.addParts(members, estimatedCost)
		return
	}
	startCost := c.explorationCost
	for index, member := range members {
		if c.result.HasDependentRanks {
			return
		}
		if c.cost > c.budget || hasLimit() && c.cost > partCost {
			c.addClassLimit(task.LimitError{Reason: budgetReason, Source: c.scenario.Name}, member)
			continue
		}
		spent := max(c.cost, c.cost/2+c.explorationCost-startCost)
		if spent > partCost/8 && c.maySplit && !hasLimit() && c.err == nil && !c.hasRecoveryLimit {
			remainingCost := spent * remainingSize / searchedSize
			if !c.isPart && spent+remainingCost > partCost || remainingCost > partSplitCost && index+1 < len(members) {
				c.addParts(members[index:], remainingCost)
				return
			}
		}
		c.searchMember(member)
		searchedSize, remainingSize = searchedSize+c.getMemberSize(member), remainingSize-c.getMemberSize(member)
	}
}

// searchMember evaluates the second crashes of member, unless it recovers to the image of an earlier one.
func (c *classSearch) searchMember(member classMember) {
	if c.err != nil || c.hasRecoveryLimit || c.result.HasDependentRanks {
		return
	}
	scenario := c.selectRanks(c.scenario, member.ranks)
	c.cost += c.getMemberSize(member) / imageCostDivisor
	recovered := c.builder.Build(member.crash)
	recovery, result := traceRecovery(recovered.GetDisks(), c.program.Recover)
	if !hasPassed(result) {
		c.checkEntryPoint(member.crash)
		return
	}
	key := c.getMemberKey(member, func(crash persistence.Set) digest.Hash { return c.builder.HashChangedImage(crash, recovered) })
	if c.isSearched[key] {
		return
	}
	c.isSearched[key] = true
	second, result := c.recordScenario(member.crash, recovered.GetDisks(), recovery, scenario)
	if second != nil && member.ranks != nil && !slices.ContainsFunc(second.recorded.Calls, mayChangeFiles) {
		c.cost += fixedMemberSize + c.getMemberSize(member)/imageCostDivisor
		return // Only other ranks make it a member of its class.
	}
	if c.needsPreimages && c.getPreimageLevel(scenario) == noPreimages {
		if c.err = c.learnPreimages(scenario, c.runBudget); c.err != nil {
			return
		}
	}
	if c.searchPlacement(member, scenario, second, result); second == nil {
		return
	}
	startCost, limitCount := c.cost, len(c.limits)+len(c.result.ClassLimits)
	for _, placed := range second.listPlacements() {
		if c.err != nil || c.result.HasDependentRanks || len(c.limits)+len(c.result.ClassLimits) > limitCount {
			break
		}
		second, result = c.recordRestart(member.crash, c.builder.Build(member.crash).GetDisks(), placed)
		c.searchPlacement(member, placed, second, result)
	}
	c.budget += c.cost - startCost // The budget is that of one placement per member.
}

// searchPlacement calls evaluateRestart, and adds its cost.
func (c *classSearch) searchPlacement(member classMember, scenario *scenarioView, second *secondTrace, result protocol.ReplayResult) {
	if c.cost += 2 * c.evaluateRestart(member, scenario, second, result); second == nil || second.graph == nil {
		return
	}
	if len(c.isSearched) == 1 && member.ranks == nil && c.getImageSize(member) <= smallMemberSize {
		for _, verdict := range c.replayApplication([]persistence.Set{member.crash}) {
			c.interpretationCost = 4 * verdict.Cost
		}
	}
	graphCost := 2*second.graph.GetNodeCount() + 3*len(second.graph.Trace.Setup)
	c.cost += fixedMemberSize + c.interpretationCost + int64(graphCost) + second.solverStepCount/solverStepsPerCost
}
