package schedule

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// DefaultRoundSize limits the result of TakeTasks.
	DefaultRoundSize = 64
	// unboundedLead is the number of tasks by which the unbounded search precedes the bounded one. Most programs
	// need no more.
	unboundedLead = 160
)

// contendedBranchCount is the number of pending alternatives from which Node.isContended can hold. A test with few ranks
// lowers it.
var contendedBranchCount = 4

// Search is the frontier of the exploration. Its fields are exported for serialization only.
type Search struct {
	Seed uint64
	// Levels is indexed by Task.getLevel.
	Levels []Level
	// Nodes holds the nodes at which more than one rank runs.
	Nodes map[Hash]*Node
	// PointSets holds the results of Task.hashPoints.
	PointSets  map[Hash]bool
	Classes    ClassSet
	Loops      map[uint64]Loop
	Generation int
	Reductions
	// Lead is negative while it is the turn of the unbounded search.
	Lead int
	// IsDeepening is whether the bounded search has begun.
	IsDeepening bool
	// StepCount and SiteCounts have the highest values in the Result of a class.
	StepCount  int
	SiteCounts map[uint64]int
	// IsSampling makes TakeTasks return random priority schedules, which leave the bound as it is, until a restart.
	IsSampling  bool
	SampleCount uint64
	// RoundLimit, unless 0, replaces DefaultRoundSize.
	RoundLimit int
	IdleReads  IdleReads
}

// Level holds the tasks with one number of preemptions, or those of the unbounded search.
type Level struct {
	Queue []Task
	// OpenCount counts the tasks without a result, including those in Queue.
	OpenCount int
}

// Node is a scheduling decision with alternatives. Their tasks run in the order of Branches, because the sleep set of
// each has the footprints of the earlier ones. See isContended for the exception.
type Node struct {
	// Prefix is nil while there are no Branches. The encoding of a search would otherwise grow with the square of its depth.
	Prefix *Task
	// Blocks are the explored alternatives, and Branches the others. The first OpenCount of those have a task.
	Blocks    []Block
	Branches  []Branch
	OpenCount int
}

// isContended reports whether the last alternative has conflicted with all earlier ones and many remain, as in an election.
// It has emptied their sleep set at once, so the remaining ones run side by side without each other's footprints. A
// smaller sleep set can only repeat classes.
func (n *Node) isContended() bool {
	last := len(n.Blocks) - 1
	isIndependent := func(earlier Block) bool { return !hasConflict(earlier.Accesses, n.Blocks[last].Accesses) }
	return last >= 1 && len(n.Branches) >= contendedBranchCount && !slices.ContainsFunc(n.Blocks[:last], isIndependent)
}

// Bound states which schedules the classes so far cover.
type Bound struct {
	// IsComplete means all schedules.
	IsComplete bool
	// PreemptionCount means those with at most that many preemptions, or none if it is -1. The timeout of a loop
	// counts as one, unless no other rank can run.
	PreemptionCount int
}

// NewSearch returns a search that has explored nothing. seed affects only the samples.
func NewSearch(seed uint64) *Search {
	s := &Search{Seed: seed, Classes: ClassSet{}, Loops: map[uint64]Loop{}, SiteCounts: map[uint64]int{}}
	s.resetFrontier()
	return s
}

// RequireExactClasses restarts the search without the reductions that set Result.IsRelaxed, unless it has before.
func (s *Search) RequireExactClasses() {
	if !s.IsExact {
		s.IsExact, s.IsMerged = true, nil
		s.resetFrontier()
	}
}

// RequireOneJournal is called once a verdict depends on the order of changes in different Step.Journals.
func (s *Search) RequireOneJournal() {
	if !s.HasOneJournal && len(s.Nodes) > 0 {
		s.resetFrontier()
	}
	s.HasOneJournal = true
}

func (s *Search) resetFrontier() {
	s.Generation, s.IsSampling, s.IdleReads = s.Generation+1, false, IdleReads{}
	s.Levels, s.Nodes, s.PointSets, s.Lead = nil, map[Hash]*Node{}, map[Hash]bool{}, -unboundedLead
	s.addTask(Task{MayReduce: true})
	s.addTask(Task{IsBounded: true})
}

func (s *Search) addTask(task Task) {
	for len(s.Levels) <= task.getLevel() {
		s.Levels = append(s.Levels, Level{})
	}
	level := &s.Levels[task.getLevel()]
	level.Queue, level.OpenCount = append(level.Queue, task), level.OpenCount+1
}

// GetBound returns what the results so far cover.
func (s *Search) GetBound() Bound {
	isComplete := s.Levels[unboundedLevel].OpenCount == 0
	return Bound{IsComplete: isComplete, PreemptionCount: s.findOpenLevel() - 1 - firstBoundedLevel}
}

// findOpenLevel returns the index of the first unfinished level of the bounded search, or len(s.Levels).
func (s *Search) findOpenLevel() int {
	index := firstBoundedLevel
	for index < len(s.Levels) && s.Levels[index].OpenCount == 0 {
		index++
	}
	return index
}

// TakeTasks returns tasks that can run in any order, or none if the search is complete. AddResult must have been
// called for each earlier task.
func (s *Search) TakeTasks() (tasks []Task) {
	limit := cmp.Or(s.RoundLimit, DefaultRoundSize)
	switch openLevel := s.findOpenLevel(); {
	case s.GetBound().IsComplete:
	case s.IsSampling:
		for range limit {
			tasks = append(tasks, Task{Sample: s.takeSample()})
		}
	case s.Lead < 0 || openLevel == len(s.Levels):
		tasks = s.Levels[unboundedLevel].takeRound(limit)
	default:
		tasks = s.Levels[openLevel].takeRound(limit)
	}
	loops := maps.Clone(s.Loops)
	for index := range tasks {
		tasks[index].Loops, tasks[index].Generation = loops, s.Generation
		tasks[index].Reductions = s.Reductions
	}
	return tasks
}

func (l *Level) takeRound(limit int) (tasks []Task) {
	for ; len(l.Queue) > 0; l.Queue = l.Queue[1:] {
		if index := slices.IndexFunc(tasks, l.Queue[0].canFollow); index >= 0 {
			tasks[index].Followers = append(tasks[index].Followers, l.Queue[0])
		} else if len(tasks) < limit {
			tasks = append(tasks, l.Queue[0])
		} else {
			break
		}
	}
	return tasks
}

// canFollow reports whether t can become a follower of leader. Points would make their levels differ, and
// a leader lacks the orders of t.
func (t Task) canFollow(leader Task) bool {
	if t.Node == (Hash{}) || leader.Node == (Hash{}) || t.getLevel() > firstBoundedLevel || len(t.Orders) > 0 {
		return false
	}
	phase := t.getLastBranch().Phase
	return leader.getLastBranch().Phase < phase &&
		!slices.ContainsFunc(leader.Followers, func(other Task) bool { return other.getLastBranch().Phase == phase })
}

// ClassSet holds values of Result.Signature.
type ClassSet map[Hash]bool

// HasClass reports whether result adds no crash state to those of the classes in c.
func (c ClassSet) HasClass(result Result) bool {
	return result.Signature == Hash{} || c[result.Signature]
}

// AddResult extends the frontier, and reports whether result is a new class. The search depends on the order of the
// calls, which must be that of the tasks.
func (s *Search) AddResult(result Result) (isNew bool) {
	if isNew = !s.Classes.HasClass(result); isNew {
		s.Classes[result.Signature], s.StepCount = true, max(s.StepCount, result.StepCount)
		for site, count := range result.SiteCounts {
			s.SiteCounts[site] = max(s.SiteCounts[site], count)
		}
	}
	if result.Task.Sample != nil || result.Task.Generation != s.Generation {
		return isNew
	}
	if isReduced := s.updateReductions(result); s.mergeLoops(result) || isReduced {
		s.resetFrontier()
		return isNew
	}
	s.Levels[result.Task.getLevel()].OpenCount--
	if result.Task.IsBounded {
		s.Lead, s.IsDeepening = s.Lead-1, true
	} else {
		s.Lead++
	}
	for _, follower := range result.Task.Followers {
		s.Levels[follower.getLevel()].OpenCount--
		s.addTask(follower)
	}
	for _, explored := range result.Explored {
		node := s.Nodes[explored.Node]
		node.Blocks, node.OpenCount = append(node.Blocks, explored.Block), node.OpenCount-1
		node.Branches = slices.DeleteFunc(node.Branches, func(b Branch) bool { return b.Rank == explored.Block.Rank })
		if explored.Node != result.Task.Node {
			s.Levels[result.Task.getLevel()].OpenCount--
		}
		if s.openBranches(explored.Node); len(node.Branches) == 0 {
			node.Prefix = nil
		}
	}
	for index, phase := range result.Phases {
		for _, read := range phase.IdleReads {
			s.IdleReads.addIdleRead(read)
		}
		for _, reversal := range phase.Reversals {
			prefix := result.Task.getPrefix(index, reversal.Depth)
			if !s.IdleReads.deferReversal(DeferredReversal{Prefix: prefix, Phase: index, PhaseKey: phase.Key, Reversal: reversal}) {
				s.addReversal(prefix, index, phase.Key, reversal)
			}
		}
		for _, candidate := range phase.Candidates {
			s.addCandidate(result.Task.getPrefix(index, 0), phase, candidate)
		}
		for _, reordering := range phase.Reorderings {
			s.addReordering(result.Task.getPrefix(index, 0), phase, reordering)
		}
	}
	s.releaseReversals()
	return isNew
}

// updateReductions reports whether result changes s.Reductions.
func (s *Search) updateReductions(result Result) bool {
	if len(result.IsMergeable)+len(result.Filters) == 0 {
		return false
	}
	s.IsMerged = maps.Collect(maps.All(s.IsMerged)) // Tasks share the old map.
	maps.Copy(s.IsMerged, result.IsMergeable)
	s.Filters = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Filters, result.Filters))))
	return true
}

// mergeLoops reports whether result contradicts what a task has assumed of a loop.
func (s *Search) mergeLoops(result Result) (isContradicted bool) {
	for id, observed := range result.Loops {
		known := s.Loops[id]
		merged := Loop{
			ProgressCount: max(known.ProgressCount, observed.ProgressCount),
			IsShortened:   known.IsShortened || observed.IsShortened, IsEndless: known.IsEndless || observed.IsEndless,
		}
		s.Loops[id] = merged
		isContradicted = isContradicted || merged.IsEndless != known.IsEndless ||
			known.IsShortened && known.ProgressCount < merged.ProgressCount ||
			observed.IsShortened && result.Task.Loops[id].ProgressCount < merged.ProgressCount
	}
	return isContradicted
}

func (s *Search) addReversal(prefix Task, phase int, phaseKey Hash, reversal Reversal) {
	key := prefix.hashNode(phase, reversal.Depth, phaseKey)
	if reversal.IsUnfair && prefix.IsBounded { // Its task is in the next level, so no task of this one may wait for it.
		key = HashBytes(key[:])
	}
	node := s.Nodes[key]
	if node == nil {
		node = &Node{Blocks: []Block{reversal.Executed}}
		s.Nodes[key] = node
	}
	if slices.ContainsFunc(node.Blocks, func(b Block) bool { return slices.Contains(reversal.Initials, b.Rank) }) ||
		slices.ContainsFunc(node.Branches, func(b Branch) bool { return slices.Contains(reversal.Initials, b.Rank) }) {
		return
	}
	if prefix.PhaseKey = phaseKey; node.Prefix == nil {
		node.Prefix = new(prefix)
	}
	added := Branch{Phase: phase, Depth: reversal.Depth, Rank: reversal.Initials[0], IsUnfair: reversal.IsUnfair}
	node.Branches = append(node.Branches, added)
	s.openBranches(key)
}

// openBranches adds the tasks of those alternatives of a node that need no further footprint.
func (s *Search) openBranches(key Hash) {
	for node := s.Nodes[key]; node.OpenCount < len(node.Branches) && (node.OpenCount == 0 || node.isContended()); node.OpenCount++ {
		task, branch := *node.Prefix, node.Branches[node.OpenCount]
		branch.Siblings = slices.Clip(node.Blocks)
		task.Node, task.Branches = key, append(slices.Clip(task.Branches), branch)
		s.addTask(task)
	}
}

// addCandidate adds the point of candidate to those of prefix, and also moves the point that has ended its block there.
func (s *Search) addCandidate(prefix Task, start PhaseResult, candidate Candidate) {
	index, isPresent := slices.BinarySearchFunc(prefix.Points, candidate.Point, comparePoints)
	if isPresent {
		return
	}
	extended := slices.Insert(slices.Clone(prefix.Points), index, candidate.Point)
	end := Point{Phase: candidate.Point.Phase, Rank: candidate.Point.Rank, StepCount: candidate.BlockEnd}
	moved := slices.DeleteFunc(slices.Clone(extended), func(point Point) bool { return point == end })
	for _, prefix.Points = range [][]Point{moved, extended} {
		s.addRoot(prefix, candidate.Point.Phase, start)
	}
}

// addRoot adds task, which has no branch in phase, unless an earlier one had its points and orders there.
func (s *Search) addRoot(task Task, phase int, start PhaseResult) {
	if key := task.hashPoints(phase, start); !s.PointSets[key] {
		s.PointSets[key] = true
		s.addTask(task)
	}
}
