package record

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"time"

	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// minimumTimerDelay lets virtual time pass between the timers of a periodic task.
	minimumTimerDelay = 10 * time.Microsecond
	// finalGenerationCount is how often a periodic task runs after the ranks have returned, and after plan.extraGenerationCount.
	finalGenerationCount = 16
	// The search for late background work ends probeBudget after profile.lastNewCost. If that exceeds lateWorkLimit, the job does not pass.
	probeBudget, lateWorkLimit = 100_000, 500_000
	// A wait that only timers can end is given holdTimerCount of them before a hold is released, and
	// deadlockTimerCount in all.
	holdTimerCount, deadlockTimerCount = 64, 1 << 20
	// randomTimerPeriod is the mean number of a server's requests per timer under randomTimers.
	randomTimerPeriod = 3
)

// timerPolicy says when the timers of servers fire.
type timerPolicy uint8

const (
	// punctualTimers fire at their deadlines in virtual time.
	punctualTimers timerPolicy = iota
	// earlyTimers also fire after each request of a client, as if the clients paused between requests.
	earlyTimers
	// lateTimers fire only when nothing else can run.
	lateTimers
	// randomTimers are lateTimers that also fire after some requests.
	randomTimers
	// reversedTimers are lateTimers, but the one with the latest deadline on every server fires after each request of a client.
	reversedTimers
)

type pendingTimer struct {
	server, id, generation int
	deadline               time.Duration
}

// addTimer keeps r.timers sorted by deadline. generation is that of the task which has started the timer.
func (r *recorder) addTimer(server int, action *serverAction, generation int) {
	timer := pendingTimer{server: server, id: action.Timer, deadline: max(action.Delay, minimumTimerDelay)}
	if r.runningRankCount == 0 {
		timer.generation = generation + 1
	}
	endsProbe := r.plan.isProbe && r.profile.backgroundCost > min(r.profile.lastNewCost, lateWorkLimit)+probeBudget
	if timer.generation > finalGenerationCount+r.plan.extraGenerationCount || endsProbe {
		r.parkedTimers, r.profile.hasPeriodicTask = append(r.parkedTimers, timer), true
		return
	}
	timer.deadline += r.clock.now
	index := len(r.timers)
	for index > 0 && r.timers[index-1].deadline > timer.deadline {
		index--
	}
	r.timers = slices.Insert(r.timers, index, timer)
}

var numberPattern = regexp.MustCompile(`[0-9]+`)

type serverPath struct {
	server int
	path   string
}

// backgroundCall is a kind of disk call after the ranks have returned. It tells apart the paths and offsets that the trace had before the
// first such call. Other offsets are 0, and so are the numbers in other paths, because a task can use new ones without end.
type backgroundCall struct {
	serverPath
	newPath string
	offset  int64
	op      trace.Op
	site    Site
}

// measureWrittenLengths returns the end of the writes to each path of t.
func measureWrittenLengths(t *Trace) map[serverPath]int64 {
	lengths := map[serverPath]int64{}
	for _, event := range slices.Concat(t.Setup, t.Events) {
		key := serverPath{int(event.Process), event.Path}
		lengths[serverPath{key.server, cmp.Or(event.NewPath, key.path)}] = max(lengths[key], event.Offset+int64(len(event.Data)))
	}
	return lengths
}

// addBackgroundCalls updates profile.lastNewGeneration and profile.lastNewCost with the disk calls of a task.
func (r *recorder) addBackgroundCalls(server, generation int, events []diskEvent) {
	p := &r.profile
	if p.writtenLengths == nil {
		p.writtenLengths = measureWrittenLengths(&r.trace)
	}
	getPattern := func(path string) string {
		if _, isKnown := p.writtenLengths[serverPath{server, path}]; isKnown {
			return path
		}
		return numberPattern.ReplaceAllString(path, "0")
	}
	for _, event := range events {
		p.backgroundCost += 1 + len(event.Data)/trace.PageSize
		call := backgroundCall{serverPath{server, getPattern(event.Path)}, getPattern(event.NewPath), 0, event.Op, event.Site}
		if event.Offset < p.writtenLengths[call.serverPath] {
			call.offset = event.Offset
		}
		if !p.backgroundCalls[call] {
			p.backgroundCalls[call], p.lastNewGeneration, p.lastNewCost = true, max(p.lastNewGeneration, generation), p.backgroundCost
		}
	}
}

// addLateBackgroundExecution probes the periodic tasks for far more than finalGenerationCount runs, because a server measures
// age in them. It adds an execution that lasts until the last new kind of disk call.
func (s *executionSet) addLateBackgroundExecution(ctx context.Context) error {
	if !s.profile.hasPeriodicTask || s.job.RunsOnce {
		return nil
	}
	_, probed, _, err := s.recordPlan(ctx, plan{extraGenerationCount: lateWorkLimit + probeBudget, isProbe: true})
	if probed != nil && probed.lastNewCost > lateWorkLimit {
		s.addError(fmt.Sprintf("a periodic task still makes new kinds of disk calls after %d timers, disk calls and pages", lateWorkLimit))
		return nil
	}
	if probed == nil || probed.lastNewGeneration <= finalGenerationCount {
		return err
	}
	return s.addExecution(ctx, plan{extraGenerationCount: probed.lastNewGeneration}, nil)
}

// addWaitExecutions fires the timers during each later wait of a request, and lets requests precede the start of a concurrent sync.
func (s *executionSet) addWaitExecutions(ctx context.Context) (err error) {
	var plans []plan
	for count := 1; count <= s.profile.resumeCount && s.profile.hasBackgroundWork; count++ {
		plans = append(plans, plan{timers: lateTimers, timerResumeCount: count})
	}
	if s.profile.hasConcurrentSyncs {
		plans = append(plans, plan{reversesServerWaits: true, delaysSyncStarts: true})
	}
	for index := 0; err == nil && index < len(plans) && !s.job.RunsOnce; index++ {
		err = s.addExecution(ctx, plans[index], nil)
	}
	return err
}

// restartParkedTimers continues the periodic tasks that were stopped at the end of the setup.
func (r *recorder) restartParkedTimers() {
	for _, timer := range r.parkedTimers {
		r.addTimer(timer.server, &serverAction{Timer: timer.id, Delay: timer.deadline}, 0)
	}
	r.parkedTimers = nil
}

// isTimerDue reports whether the first timer precedes the next message.
func (r *recorder) isTimerDue() bool {
	return len(r.timers) > 0 && r.plan.timers < lateTimers && r.timers[0].deadline <= r.clock.pending[0].time
}

// selectTimer returns the index of the first timer of a server on which a task waits, or else 0.
func (r *recorder) selectTimer() int {
	return max(0, slices.IndexFunc(r.timers, func(timer pendingTimer) bool { return r.isWaiting[timer.server] }))
}

// fireTimer runs r.timers[index].
func (r *recorder) fireTimer(index int) error {
	timer := r.timers[index]
	r.timers = slices.Delete(r.timers, index, index+1)
	if len(r.clock.pending) == 0 || timer.deadline <= r.clock.pending[0].time {
		r.clock.now = max(r.clock.now, timer.deadline)
	}
	task := r.addTask(activeTask{origin: origin{call: trace.None, generation: timer.generation}})
	r.profile.backgroundCost += min(timer.generation, 1)
	r.profile.hasBackgroundWork = true // A timer without an effect here may have one at another time.
	return r.runStep(timer.server, stepInput{Kind: timerStep, Task: task, Timer: timer.id})
}

// fireEarlyTimers applies policy after a step of a request on server.
func (r *recorder) fireEarlyTimers(server int, policy timerPolicy) error {
	if policy != earlyTimers && policy != reversedTimers && (policy != randomTimers || r.clock.random.Uint64()%randomTimerPeriod != 0) {
		return nil
	}
	timers := slices.Clone(r.timers)
	if policy == reversedTimers {
		slices.Reverse(timers)
		slices.SortStableFunc(timers, func(a, b pendingTimer) int { return a.server - b.server })
		timers = slices.CompactFunc(timers, func(a, b pendingTimer) bool { return a.server == b.server })
	}
	for _, timer := range timers {
		if timer.server == server || policy == reversedTimers {
			if err := r.fireTimer(slices.Index(r.timers, timer)); err != nil {
				return err
			}
		}
	}
	return nil
}
