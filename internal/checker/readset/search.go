package readset

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// The default budgets, in the unit of Run.Cost.
const (
	// completeBudget is spent only on a search that may finish within it, and sampleBudget on any other.
	completeBudget = 200_000
	sampleBudget   = 4_000
)

const (
	// maxLevel stands for all higher levels too.
	maxLevel = 31
	// minRoundLength is the number of runs that a round may have, however few there have been. Before the first failure,
	// minEarlyRoundLength replaces it, because a finding waits for the end of its round.
	minRoundLength, minEarlyRoundLength = 512, 8
	// minLongWidth is the Search.maxWidth, and minLongOpenCount the number of open regions, from which a search is long.
	minLongWidth, minLongOpenCount = 8, 32
	// earlyProbeBudget is what a long search without a failure spends on probes first, although it may finish.
	earlyProbeBudget = 64
	// noParent is the parent of the first region and of probes.
	noParent = -1
)

// Request selects the pair of one run.
type Request struct {
	_ struct{} `cbor:",toarray"`
	// Parent indexes Search.Runs, and Split the Splits of that run.
	Parent, Split int32
	// Probe, if not nil, replaces the region.
	Probe *Probe
}

// Run is the result of one run of the checker.
type Run struct {
	_       struct{} `cbor:",toarray"`
	Request Request
	// Damage is empty if the checker has passed.
	Damage string
	// HasNoFiles is whether the checker could not run, because the recovery or a read of the file system has no result.
	HasNoFiles bool
	// In and Out are the class, without the nodes that others imply.
	In, Out []persistence.Node
	// Splits are the nodes that divide the rest of the region, and Levels the level of each part.
	Splits []persistence.Node
	Levels []uint8
	// Cost is 1, plus an amount for the size of the read set.
	Cost int64
}

// Search is the state between two rounds. Its exported fields are stored.
type Search struct {
	Runs []Run
	// Round holds the requests whose runs have not been added.
	Round []Request
	// TakenCounts is the number of regions of each level, and ProbeCount that of the probes, that rounds have taken.
	TakenCounts [maxLevel + 1]int
	ProbeCount  int

	// The other fields summarize the first indexedCount runs.
	indexedCount          int
	regionCounts          [maxLevel + 1]int
	regionCost, probeCost int64
	// maxWidth is the largest number of independent nodes in a class.
	maxWidth int
	// cursors hold the position of the next region of each level.
	cursors [maxLevel + 1]cursor
	probes  []Probe
}

// cursor is a position in the splits of all runs that has passedCount regions of its level before it.
type cursor struct {
	run, split  int32
	passedCount int
}

func (s *Search) indexRuns() {
	for _, run := range s.Runs[s.indexedCount:] {
		for _, level := range run.Levels {
			s.regionCounts[level]++
		}
		if s.maxWidth = max(s.maxWidth, len(run.In)); run.Request.Probe == nil {
			s.regionCost += run.Cost
		} else {
			s.probeCost += run.Cost
		}
	}
	s.indexedCount = len(s.Runs)
}

// findOpenLevel returns the lowest level that has a region left, and the number of regions left in all levels.
func (s *Search) findOpenLevel() (lowestLevel, openCount int) {
	for level := maxLevel; level >= 0; level-- {
		if count := s.regionCounts[level] - s.TakenCounts[level]; count > 0 {
			lowestLevel, openCount = level, openCount+count
		}
	}
	return lowestLevel, openCount
}

func getBudgets(options job.Options) (complete, sample int64) {
	requested := cmp.Or(options.RunBudget, options.StateBudget)
	return cmp.Or(requested, completeBudget), cmp.Or(requested, sampleBudget)
}

// AddRuns adds the results of the leading requests of s.Round.
func (s *Search) AddRuns(runs []Run) { s.Runs, s.Round = append(s.Runs, runs...), s.Round[len(runs):] }

// SelectEarlyFailures returns the part of s to publish before its end, and the number of damages in it. That is 0 unless
// a round has ended and many runs are left. Of each of the first maxDamageCount damages it has the first run with the
// fewest losses, which shrinks fastest.
func (s *Search) SelectEarlyFailures(maxDamageCount int) (part *Search, damageCount int) {
	s.indexRuns()
	if _, openCount := s.findOpenLevel(); len(s.Round) > 0 || openCount == 0 || !s.isLong(openCount) {
		return nil, 0
	}
	part = new(*s)
	part.Runs = nil
	indexes := map[string]int{}
	for _, run := range s.Runs {
		switch index, exists := indexes[run.Damage]; {
		case run.Damage == "":
			part.Runs = append(part.Runs, run)
		case !exists && len(indexes) < maxDamageCount:
			indexes[run.Damage], part.Runs = len(part.Runs), append(part.Runs, run)
		case exists && len(run.Out) < len(part.Runs[index].Out):
			part.Runs[index] = run
		}
	}
	part.indexedCount = len(part.Runs)
	return part, len(indexes)
}

// isLong reports whether findings should not wait for the end of the search.
func (s *Search) isLong(openCount int) bool {
	return openCount >= minLongOpenCount || s.maxWidth >= minLongWidth
}

func (s *Search) hasFailure() bool {
	return slices.ContainsFunc(s.Runs, func(run Run) bool { return run.Damage != "" })
}

// PlanRound fills s.Round if it is empty. It stays empty if the search has ended.
func (s *Search) PlanRound(g *persistence.Graph, options job.Options) {
	if len(s.Round) > 0 {
		return
	}
	if len(s.Runs) == 0 {
		s.Round = []Request{{Parent: noParent}}
		return
	}
	s.indexRuns()
	level, openCount := s.findOpenLevel()
	if openCount == 0 {
		return
	}
	budget, sample := getBudgets(options)
	meanCost := (s.regionCost + s.probeCost) / int64(len(s.Runs))
	roundLength := max(minRoundLength, len(s.Runs))
	if !s.hasFailure() {
		roundLength = max(minEarlyRoundLength, len(s.Runs))
	}
	// Each open region needs a run, and w independent nodes usually make 2^w classes.
	if s.regionCost+int64(openCount)*meanCost > budget || s.maxWidth >= bits.Len64(uint64(budget)) {
		budget = sample / 2
		s.takeProbes(g, min(roundLength, int((budget-s.probeCost)/meanCost)))
	} else if s.isLong(openCount) && (s.ProbeCount == 0 || !s.hasFailure() && s.probeCost < earlyProbeBudget) {
		s.takeProbes(g, minEarlyRoundLength)
	}
	if len(s.Round) == 0 && s.regionCost < budget {
		limit := min(roundLength, int((budget-s.regionCost+meanCost-1)/meanCost))
		s.takeRegions(level, min(limit, s.regionCounts[level]-s.TakenCounts[level]))
	}
}

// takeRegions adds the next count regions of a level to the round.
func (s *Search) takeRegions(level, count int) {
	for c := &s.cursors[level]; len(s.Round) < count; c.split++ {
		for int(c.split) == len(s.Runs[c.run].Levels) {
			c.run, c.split = c.run+1, 0
		}
		if int(s.Runs[c.run].Levels[c.split]) != level {
			continue
		}
		if c.passedCount++; c.passedCount > s.TakenCounts[level] {
			s.Round = append(s.Round, Request{Parent: c.run, Split: c.split})
		}
	}
	s.TakenCounts[level] += count
}

// takeProbes adds up to count probes that are in no known class to the round.
func (s *Search) takeProbes(g *persistence.Graph, count int) {
	if s.probes == nil {
		s.probes = listProbes(g)
	}
	for ; s.ProbeCount < len(s.probes) && len(s.Round) < count; s.ProbeCount++ {
		if probe := &s.probes[s.ProbeCount]; !s.isKnown(probe.buildPair(g)) {
			s.Round = append(s.Round, Request{Parent: noParent, Probe: probe})
		}
	}
}

func (s *Search) isKnown(pair persistence.Set) bool {
	for index := range s.Runs {
		if s.Runs[index].containsPair(pair) {
			return true
		}
	}
	return false
}

func (r *Run) containsPair(pair persistence.Set) bool {
	for _, node := range r.Out {
		if pair.Contains(node) {
			return false
		}
	}
	for _, node := range r.In {
		if !pair.Contains(node) {
			return false
		}
	}
	return true
}

// sampledPathCount is the number of classes that the audit may choose from.
const sampledPathCount = 32

// GetClasses returns the result of a search that has ended.
func (s *Search) GetClasses(table *guard.Table, options job.Options) explore.Result {
	s.indexRuns()
	var result explore.Result
	classes := make([]guard.Guard, len(s.Runs))
	level, openCount := s.findOpenLevel()
	for index, run := range s.Runs {
		if openCount == 0 && run.Request.Probe != nil {
			continue // The regions cover it.
		}
		literals := make([]guard.Guard, 0, len(run.In)+len(run.Out))
		for _, node := range run.In {
			literals = append(literals, table.NewLiteral(node))
		}
		for _, node := range run.Out {
			literals = append(literals, table.NewLiteral(node).Not())
		}
		if classes[index] = table.And(literals...); run.Damage != "" {
			// The replay of a witness supplies the checker's message.
			failure := &task.Failure{Layer: task.Application, Damage: run.Damage, Message: run.Damage}
			result.Leaves = append(result.Leaves, explore.Leaf{Guard: classes[index], Failure: failure})
		}
		if run.HasNoFiles { // A failure of the file system takes precedence over this limit.
			limit := &task.LimitError{Reason: "the recovered files could not be read", Source: "the target"}
			result.Leaves = append(result.Leaves, explore.Leaf{Guard: classes[index], Limit: limit})
		}
		if index%(len(s.Runs)/sampledPathCount+1) == 0 {
			result.SampledPaths = append(result.SampledPaths, classes[index])
		}
	}
	if openCount == 0 {
		return result
	}
	_, budget := getBudgets(options)
	limit := &task.LimitError{Reason: BudgetReason, Source: fmt.Sprint("--run-budget ", budget)}
	result.Leaves = append(result.Leaves, explore.Leaf{Guard: table.Or(classes...).Not(), Limit: limit})
	result.Coverage = []task.Coverage{describeLevel(level - 1)}
	return result
}

// BudgetReason is why the states outside all classes are unexplorable.
const BudgetReason = "the checker reads too much unsynced data to run on every combination"

func describeLevel(level int) task.Coverage {
	return task.Coverage{
		Kind: string(report.SearchLevel), Level: level, HasLevel: true,
		Text: "the checker has evaluated",
	}
}
