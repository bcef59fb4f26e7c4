package readset

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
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
	// Parent indexes Search.Runs, and Split the Levels of that run, or with IsTest its Tests.
	Parent, Split int32
	IsTest        bool
	// Probe, if not nil, replaces the region.
	Probe *Probe
}

func (r Request) isRegion() bool { return r.Probe == nil && !r.IsTest }

// Run is the result of one run of the checker.
type Run struct {
	_       struct{} `cbor:",toarray"`
	Request Request
	// Damage is empty if the checker has passed.
	Damage string
	// HasNoFiles is whether the checker could not run, because the recovery or a read of the file system has no result.
	HasNoFiles bool
	// HasNoClass is set if the region is empty, an earlier run has the class, or that would rest on a declaration without having tests.
	HasNoClass bool
	// IsUndecided is set with HasNoClass if the region may have pairs, although the solver has found none.
	IsUndecided bool
	// In, Out and Conditions are the class, without the nodes that others imply.
	In, Out    []persistence.Node
	Conditions []Condition
	// Declarations has that of each torn file, on which the class rests. Tests are pairs of such a class.
	Declarations []Declaration
	Tests        []Test
	// The rest of the region is divided by the nodes in Splits, which the pair has, by those in OutSplits, which it lacks, and then by
	// ConditionSplits. Levels has the level of each part.
	Splits, OutSplits []persistence.Node
	ConditionSplits   []Condition
	Levels            []uint8
	// WidthAfterLoss is the result of measureWidthAfterLoss.
	WidthAfterLoss int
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
	// TestCount is 0 until the tests of the declarations have been taken.
	TestCount int
	// ProbedWidth is the width of the class for which the last takeWidthProbes ran.
	ProbedWidth int

	// The other fields summarize the first indexedCount runs.
	indexedCount          int
	regionCounts          [maxLevel + 1]int
	regionCost, probeCost int64
	// maxWidth is the largest number of independent nodes in a class, and widestIndex the first run that has it.
	maxWidth, widestIndex int
	maxWidthAfterLoss     int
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
	for offset, run := range s.Runs[s.indexedCount:] {
		for _, level := range run.Levels {
			s.regionCounts[level]++
		}
		if len(run.In) > s.maxWidth {
			s.maxWidth = len(run.In)
			s.widestIndex = s.indexedCount + offset
		}
		s.maxWidthAfterLoss = max(s.maxWidthAfterLoss, run.WidthAfterLoss)
		if run.Request.isRegion() {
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

// findIncompleteLevel returns the lowest level that may have a pair outside all classes.
func (s *Search) findIncompleteLevel() (lowestLevel int, isComplete bool) {
	if slices.ContainsFunc(s.Runs, func(run Run) bool { return run.IsUndecided }) {
		return 0, false
	}
	lowestLevel, openCount := s.findOpenLevel()
	return lowestLevel, openCount == 0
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

// HasDeclarations reports whether a class of s rests on a declaration.
func (s *Search) HasDeclarations() bool {
	return slices.ContainsFunc(s.Runs, func(run Run) bool { return len(run.Declarations) > 0 })
}

// PlanRound fills s.Round if it is empty. It stays empty if the search has ended.
func (s *Search) PlanRound(g *persistence.Graph, spec job.Spec) {
	if len(s.Round) > 0 {
		return
	}
	if len(s.Runs) == 0 {
		s.Round = []Request{{Parent: noParent}}
		return
	}
	s.indexRuns()
	level, openCount := s.findOpenLevel()
	meanCost := (s.regionCost + s.probeCost) / int64(len(s.Runs))
	if openCount == 0 {
		if s.TestCount == 0 {
			s.takeTests(spec, meanCost)
		}
		return
	}
	budgets := s.getBudgets(spec)
	roundLength := max(minRoundLength, len(s.Runs))
	if !s.hasFailure() {
		roundLength = max(minEarlyRoundLength, len(s.Runs))
	}
	regionBudget := budgets.complete
	switch {
	case s.regionCost+s.estimateRunCount(openCount)*meanCost > budgets.complete:
		regionBudget = budgets.sample - budgets.probes
		s.takeProbes(g, min(roundLength, int((budgets.probes-s.probeCost)/meanCost)))
	case s.isLong(openCount) && (s.ProbeCount == 0 || !s.hasFailure() && s.probeCost < earlyProbeBudget):
		s.takeProbes(g, minEarlyRoundLength)
	}
	if len(s.Round) == 0 && s.regionCost < regionBudget {
		limit := min(roundLength, int((regionBudget-s.regionCost+meanCost-1)/meanCost))
		s.takeRegions(level, min(limit, s.regionCounts[level]-s.TakenCounts[level]))
	}
	if s.maxWidth >= max(minLongWidth, 2*s.ProbedWidth) {
		s.takeWidthProbes(g)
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

func (r *Run) getClass() constraints {
	return constraints{guard.Cube{In: r.In, Out: r.Out}, r.Conditions}
}

// containsPair is false for a class with conditions.
func (r *Run) containsPair(pair persistence.Set) bool {
	return !r.HasNoClass && len(r.Conditions) == 0 && r.agreesOnNodes(pair)
}

func (r *Run) agreesOnNodes(pair persistence.Set) bool {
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
