package record

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// plan says how one execution differs from the first. The zero value is the first.
type plan struct {
	// stepper, unless nil, replaces the fields that order the ranks.
	stepper *stepper
	// rankOrder, unless 0, runs the ranks one after another between collective calls: 1 from the highest rank
	// down, and -1 from rank 0 up. The two orders put each call of a rank before and after each unordered call
	// of every other rank.
	rankOrder int
	races     []race
	// directoryServers places new objects.
	directoryServers assignment
	timers           timerPolicy
	// hasIdlePeriod prolongs the periodic tasks by idleDuration, which is Job.IdleDuration.
	hasIdlePeriod bool
	idleDuration  time.Duration
	// reversesServerWaits reorders the requests between servers and their concurrent syncs.
	reversesServerWaits bool
	// delaysSyncStarts extends that to the time before a concurrent sync resolves its first path.
	delaysSyncStarts bool
	// timerResumeCount, unless 0, fires a server's timers when a request waits again after that many waits.
	timerResumeCount int
	// stallSeed, unless 0, selects random long delays.
	stallSeed uint64
	// idleExchangeLimit is that of recorder.detectPolling.
	idleExchangeLimit int
	// exchangeLimit, unless 0, is far more exchanges than the program makes unless it waits for something that never happens.
	exchangeLimit int
}

// getTimerPolicy returns the policy of the further execution with the given index, from 0.
func getTimerPolicy(index int) timerPolicy {
	return [...]timerPolicy{earlyTimers, lateTimers, randomTimers, reversedTimers}[index%int(reversedTimers)]
}

// planRaces returns plans with one race of each of classes, in the placement that p was recorded with.
func (p *profile) planRaces(classes [][]race, servers assignment) (plans []plan, classCount int) {
	for classCount = len(classes); len(classes) > 0; {
		var races []race
		races, classes = packRaces(classes)
		for index := range races {
			races[index].description = p.describeRace(races[index])
		}
		plans = append(plans, plan{races: races, directoryServers: servers})
	}
	return plans, classCount
}

// listPlans returns plans for all race classes and assignments, the most promising first, and the number of those classes.
func (p *profile) listPlans(assignments []assignment) (plans []plan, classCount int) {
	var racePlans []plan
	if p.hasSharedServer() {
		plans = []plan{{rankOrder: 1}, {rankOrder: -1}}
		classes := p.listRaces()
		if slices.ContainsFunc(p.segments, func(s *segment) bool { return s.rank > 1 }) {
			classes = append(classes, p.listLateRaces(classes)...)
		}
		racePlans, classCount = p.planRaces(classes, nil)
	}
	// A race keeps the first placement, which the number of exchanges in a call depends on.
	var otherPlans []plan
	if p.hasServerWaits {
		otherPlans = []plan{{reversesServerWaits: true}}
	}
	for index := 0; index < len(plans) && len(assignments) > 0; index++ {
		plans[index].directoryServers = assignments[index%len(assignments)]
	}
	for _, servers := range assignments[min(len(plans), len(assignments)):] {
		otherPlans = append(otherPlans, plan{directoryServers: servers})
	}
	for index := range max(len(racePlans), len(otherPlans)) {
		for _, list := range [][]plan{racePlans, otherPlans} {
			plans = append(plans, list[min(index, len(list)):min(index+1, len(list))]...)
		}
	}
	if p.hasBackgroundWork {
		plans = append(plans, make([]plan, max(0, int(reversedTimers)-len(plans)))...)
		for index := range plans {
			plans[index].timers = getTimerPolicy(index)
		}
	}
	return plans, classCount
}

// newRandomPlan returns the plan with the given index, from 0, that follows the chosen ones.
func (p *profile) newRandomPlan(index int, assignments []assignment) plan {
	random := plan{stallSeed: uint64(index + 1), directoryServers: append(slices.Clip(assignments), nil)[index%(len(assignments)+1)]}
	if p.hasBackgroundWork {
		random.timers = randomTimers
	}
	return random
}

// DescribeSchedule returns the trace.Execution.Description of a result of ClassRecorder.RecordLinearization.
func DescribeSchedule(hasSeveralRanks, movesDirectories, movesFiles bool) string {
	return plan{}.describePlan(hasSeveralRanks, movesDirectories, movesFiles)
}

func (p plan) describeDifferences() string {
	return p.describePlan(false, len(p.directoryServers) > 0, false)
}

func (p plan) describePlan(ordersSteps, movesDirectories, movesFiles bool) string {
	var parts []string
	for _, difference := range []struct {
		applies bool
		text    string
	}{
		{p.rankOrder > 0, "higher ranks run ahead of lower ones"},
		{p.rankOrder < 0, "lower ranks run ahead of higher ones"},
		{len(p.races) > 0, "conflicting calls are reordered"},
		{ordersSteps, "some ranks run ahead of others"},
		{p.stallSeed != 0, "random messages are delayed"},
		{p.reversesServerWaits, "requests between servers and concurrent syncs are reordered"},
		{movesDirectories, "directories are placed on other servers"},
		{movesFiles, "files start on other storage servers"},
		{p.timers == earlyTimers, "background work runs after every request"},
		{p.timers == lateTimers && p.timerResumeCount == 0, "background work runs last"},
		{p.timers == randomTimers, "background work runs after random requests"},
		{p.timers == reversedTimers, "the longest timer of each server fires after every request"},
		{p.delaysSyncStarts, "concurrent syncs start late"},
		{p.timerResumeCount > 0, fmt.Sprintf("background work runs during wait %d of a request", p.timerResumeCount+1)},
		{p.hasIdlePeriod, "periodic tasks continue long after the last call"},
	} {
		if difference.applies {
			parts = append(parts, difference.text)
		}
	}
	return strings.Join(parts, ", and ")
}
