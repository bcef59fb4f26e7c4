package history

import (
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/result/report"
)

// groupInterruptions returns the commands on each job in order, without the records that a later one
// completes. They alternate, starting with a cancellation, and do not overlap.
func (h *History) groupInterruptions() map[string][]Interruption {
	groups := map[string][]Interruption{}
	for _, command := range h.Interruptions {
		groups[command.JobID] = append(slices.DeleteFunc(groups[command.JobID], func(other Interruption) bool { return other.End.IsZero() }),
			command)
	}
	return groups
}

// isAcknowledgedBefore reports whether the command took effect before instant.
func (i Interruption) isAcknowledgedBefore(instant time.Time) bool {
	return i.Error == "" && !i.End.IsZero() && i.End.Before(instant)
}

// mayHaveEffect reports whether the effect of a cancellation, or of a resumption if isResume is set, may
// last into period.
func mayHaveEffect(commands []Interruption, isResume bool, period Interval) bool {
	for index, command := range commands {
		if command.IsResume == isResume && command.Start.Before(period.End) &&
			(index+1 == len(commands) || !commands[index+1].isAcknowledgedBefore(period.Start)) {
			return true
		}
	}
	return false
}

func mayBeCancelled(commands []Interruption, period Interval) bool {
	return mayHaveEffect(commands, false, period)
}

func (c *checker) hasResumedBefore(jobID string, instant time.Time) bool {
	return mayHaveEffect(c.interruptions[jobID], true, Interval{End: instant})
}

// checkInterruptions requires that a job is cancelled from an acknowledged cancellation until its
// resumption, and at no other time. The other checks require that it loses nothing by that.
func (c *checker) checkInterruptions() {
	for _, command := range c.Interruptions {
		if command.Error != "" && !c.mayExpire(command.JobID, command.End) {
			c.addViolation(Resumption, "a command on job %s failed: %s", command.JobID, command.Error)
		}
	}
	for _, read := range c.Reads {
		for _, index := range read.States {
			state := &c.States[index]
			commands := c.interruptions[state.Report.JobID]
			if state.Report.Status == report.Cancelled && !mayBeCancelled(commands, read.Interval) {
				c.addViolation(Resumption, "job %s is cancelled in %s, when no cancellation was in force", state.Report.Name, read)
			}
			if !state.IsFinal() && len(commands) > 0 && commands[0].isAcknowledgedBefore(read.Start) &&
				!mayHaveEffect(commands, true, read.Interval) {
				c.addViolation(Resumption, "job %s is %s in %s, after its cancellation", state.Report.Name, state.Report.Status, read)
			}
		}
	}
}
