//go:build amd64 || arm64

package capture

import (
	"time"

	"golang.org/x/sys/unix"
)

// timerKey identifies a timer of a process. alarm and setitimer share the zero value.
type timerKey struct {
	callName string
	id       int32
}

// timer is an armed timer of real time. period is 0 if it expires once.
type timer struct {
	expiry time.Time
	period time.Duration
}

// signalDelay is how long a timer stays pending after its expiry, because the kernel's signal can come later.
const signalDelay = 5 * tickDuration

// armTimer sets a timer at the entry of c, and again at its return. The kernel starts it in between, and no hold may end
// before it has expired there.
func (c *call) armTimer(key timerKey, delay, period time.Duration) {
	p := c.task.process
	p.hasTimer = true
	p.setTimer(key, delay, period)
	c.handleResult = func(int64) { p.setTimer(key, delay, period) }
}

// setTimer disarms the timer if delay is 0.
func (p *process) setTimer(key timerKey, delay, period time.Duration) {
	if p.timers == nil {
		p.timers = map[timerKey]timer{}
	}
	if delete(p.timers, key); delay != 0 {
		p.timers[key] = timer{time.Now().Add(delay + signalDelay), period}
	}
}

// listTimerDelays returns the time until the next expiry of each pending timer. p may be nil.
func (p *process) listTimerDelays() (delays []time.Duration) {
	if p == nil {
		return nil
	}
	for _, armed := range p.timers {
		if delay := time.Until(armed.expiry); delay > 0 {
			delays = append(delays, delay)
		} else if armed.period > 0 {
			delays = append(delays, armed.period+delay%armed.period)
		}
	}
	return delays
}

// timerValueOffset is that of it_value in struct itimerval and struct itimerspec, which start with it_interval.
const timerValueOffset = 16

func decodeAlarm(c *call) {
	c.armTimer(timerKey{}, time.Duration(uint32(c.getArgument(0)))*time.Second, 0)
}

func decodeSetitimer(c *call) {
	c.task.process.hasTimer = true
	if address := c.getArgument(1); int32(c.getArgument(0)) == unix.ITIMER_REAL {
		c.armTimer(timerKey{}, c.task.readDuration(address+timerValueOffset, time.Microsecond), c.task.readDuration(address, time.Microsecond))
	}
}

// decodeSettime handles timer_settime and timerfd_settime.
func decodeSettime(c *call) {
	address := c.getArgument(2)
	delay := c.task.readDuration(address+timerValueOffset, time.Nanosecond)
	if delay != 0 && c.getArgument(1)&unix.TIMER_ABSTIME != 0 {
		// The call does not name its clock. The two differ by decades, so the value belongs to the nearer one.
		var monotonicTime unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonicTime) // The clock always exists.
		monotonicDelay, realDelay := delay-time.Duration(monotonicTime.Nano()), delay-time.Duration(time.Now().UnixNano())
		if delay = monotonicDelay; realDelay.Abs() < monotonicDelay.Abs() {
			delay = realDelay
		}
	}
	c.armTimer(timerKey{c.name, int32(c.getArgument(0))}, delay, c.task.readDuration(address, time.Nanosecond))
}
