package recorder

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// minimumTimerDelay lets virtual time pass between the timers of a periodic task.
	minimumTimerDelay = 10 * time.Microsecond
	// finalGenerationCount is how often a periodic task runs after the ranks have returned, in every execution.
	finalGenerationCount = 16
	// Without Job.IdleDuration, the idle period ends after defaultIdleTimerCount timers or defaultIdleEventCount events.
	defaultIdleTimerCount, defaultIdleEventCount = 100_000, 2_000
	// maximumIdleTimerCount limits the timers of Job.IdleDuration. It is below deadlockTimerCount.
	maximumIdleTimerCount = 1_000_000
	// A wait that only timers can end is given holdTimerCount of them before a hold is released, and
	// deadlockTimerCount in all.
	holdTimerCount, deadlockTimerCount = 64, 1 << 20
	// randomTimerPeriod is the mean number of a server's requests per timer under randomTimers.
	randomTimerPeriod = 3
)

// timerPolicy says when the timers of servers fire.
type timerPolicy uint8

const (
	// deadlineTimers fire at their deadlines in virtual time.
	deadlineTimers timerPolicy = iota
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
		r.countIdleTimer()
	}
	if timer.generation > finalGenerationCount && !r.isInIdlePeriod(r.clock.now+timer.deadline) {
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

// idlePeriod describes the time after the ranks have returned, from its first new timer.
type idlePeriod struct {
	startTime              time.Duration
	startEvent, timerCount int
	// isCut is whether a count has ended the period. All timers until coveredDuration have then fired.
	isCut           bool
	coveredDuration time.Duration
	// hasLateChange is whether a task beyond finalGenerationCount has changed a disk.
	hasLateChange bool
}

func (r *recorder) countIdleTimer() {
	idle := &r.profile.idle
	if idle.timerCount++; idle.timerCount == 1 {
		idle.startTime, idle.startEvent = r.clock.now, len(r.trace.Events)
	}
}

// isInIdlePeriod reports whether plan.hasIdlePeriod lets a periodic task run at deadline.
func (r *recorder) isInIdlePeriod(deadline time.Duration) bool {
	idle, isStated := &r.profile.idle, r.plan.idleDuration > 0
	if !r.plan.hasIdlePeriod || isStated && deadline-idle.startTime > r.plan.idleDuration {
		return false
	}
	exceedsDefault := idle.timerCount > defaultIdleTimerCount || len(r.trace.Events)-idle.startEvent > defaultIdleEventCount
	if !idle.isCut && (exceedsDefault && !isStated || idle.timerCount > maximumIdleTimerCount) {
		idle.isCut, idle.coveredDuration = true, r.clock.now-idle.startTime
	}
	return !idle.isCut
}

// addLateBackgroundExecution adds the execution with the idle period, unless that changes no disk. A sync alone permits
// no new crash state.
func (s *executionSet) addLateBackgroundExecution(ctx context.Context) error {
	if !s.profile.hasPeriodicTask || s.job.RunsOnce {
		return nil
	}
	idlePlan := plan{hasIdlePeriod: true, idleDuration: s.job.IdleDuration}
	recorded, err := s.recordNotingErrors(ctx, idlePlan)
	if recorded.trace == nil {
		return err
	}
	s.profile.idle = recorded.profile.idle
	if s.profile.idle.isCut && s.job.IdleDuration > 0 {
		s.AddErrors(fmt.Sprintf("periodic tasks start over %d timers in the idle time of %v; lower idle_seconds",
			maximumIdleTimerCount, s.job.IdleDuration))
	}
	if !s.profile.idle.hasLateChange {
		return err
	}
	_, err = s.addExecution(ctx, idlePlan)
	return err
}

// describeIdlePeriod returns the coverage of the periodic tasks.
func (s *executionSet) describeIdlePeriod() string {
	const format = "periodic tasks ran for %v of virtual time after the last call; idle_seconds sets that time"
	switch {
	case s.job.RunsOnce:
		return fmt.Sprintf("periodic tasks ran only %d times after the last call", finalGenerationCount)
	case s.profile.idle.isCut:
		return fmt.Sprintf(format, s.profile.idle.coveredDuration.Truncate(time.Millisecond))
	case s.job.IdleDuration > 0:
		return fmt.Sprintf(format, s.job.IdleDuration)
	default:
		return "periodic tasks ran to their end"
	}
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
		_, err = s.addExecution(ctx, plans[index])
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
