package recorder

import (
	"fmt"
	"strings"
	"time"
)

// plan says how one execution differs from the first. The zero value is the first.
type plan struct {
	// stepper, unless nil, replaces the fields that order the ranks.
	stepper *stepper
	// rankOrder, unless 0, lets the ranks take turns: 1 in ascending order, and -1 in descending order. The two orders put
	// each call of a rank before and after each unordered call of every other rank.
	rankOrder int
	// preemption, unless 0, ends a turn before the request with that number, from 1.
	preemption int
	// resumption, unless 0, returns the turn to the preempted rank before the request with that number.
	resumption int
	// directoryServers places new objects.
	directoryServers Assignment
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
	// hasProductionServers selects Job.StartRestartableServers.
	hasProductionServers bool
	// stallSeed, unless 0, selects random long delays.
	stallSeed uint64
	// idleRequestLimit is that of recorder.detectPolling.
	idleRequestLimit int
	// requestLimit, unless 0, is far more requests than the program makes unless it waits for something that never happens.
	requestLimit int
	// stopsAtLimit ends the ranks at requestLimit without an error.
	stopsAtLimit bool
	// sizeLimit and skipsDryRun are those of Session.
	sizeLimit   int
	skipsDryRun bool
	// isRace marks an execution of Session.RecordRace, which no first execution need precede in its process.
	isRace bool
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
		{p.rankOrder < 0, "higher ranks run ahead of lower ones"},
		{p.rankOrder > 0, "lower ranks run ahead of higher ones"},
		{p.preemption > 0, "conflicting calls are reordered"},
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
		{p.hasProductionServers, "the servers and clients use their production protocol"},
		{p.hasIdlePeriod, "periodic tasks continue long after the last call"},
	} {
		if difference.applies {
			parts = append(parts, difference.text)
		}
	}
	return strings.Join(parts, ", and ")
}
