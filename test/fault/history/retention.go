package history

import (
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// lifetime bounds the existence of an acknowledged job under History.Retention.
type lifetime struct {
	// submissions spans all submissions of the job.
	submissions Interval
	// unfinishedAt is a time before which the job cannot have finished for the last time.
	unfinishedAt time.Time
	// firstAbsence is the read with the lowest revision that lacked the job, or nil.
	firstAbsence *Read
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// findLifetimes fills c.lifetimes, apart from the absences.
func (c *checker) findLifetimes() {
	if c.Retention == 0 {
		return
	}
	c.lifetimes = map[string]*lifetime{}
	for _, submission := range c.Submissions {
		if submission.JobID == "" {
			continue
		} else if known := c.lifetimes[submission.JobID]; known != nil {
			known.submissions.End = getLater(known.submissions.End, submission.End)
		} else {
			c.lifetimes[submission.JobID] = &lifetime{submissions: submission.Interval, unfinishedAt: submission.Start}
		}
	}
	for _, read := range c.Reads {
		for _, index := range read.States {
			state := &c.States[index]
			known := c.lifetimes[state.Report.JobID]
			switch {
			case known == nil || c.mayExistTwice(state.Report.JobID):
			case state.IsFinal():
				known.unfinishedAt = getLater(known.unfinishedAt, state.FinishedAt)
			default:
				known.unfinishedAt = getLater(known.unfinishedAt, read.Start)
			}
		}
	}
}

// mayExpire reports whether the job may have been finished for History.Retention at instant.
func (c *checker) mayExpire(jobID string, instant time.Time) bool {
	known := c.lifetimes[jobID]
	return known != nil && instant.Sub(known.unfinishedAt) >= c.Retention
}

// mayExistTwice reports whether a retry or a repetition may have created the job again after it had
// expired. That is unknown until the submission has returned.
func (c *checker) mayExistTwice(jobID string) bool {
	known := c.lifetimes[jobID]
	return c.Retention > 0 && (known == nil || known.submissions.End.Sub(known.submissions.Start) >= c.Retention)
}

func (c *checker) hasExpired(jobID string) bool {
	return c.lifetimes[jobID] != nil && c.lifetimes[jobID].firstAbsence != nil
}

// checkAbsence judges a read that lacks the job of an earlier submission.
func (c *checker) checkAbsence(submission Submission, read Read) {
	if !c.mayExpire(submission.JobID, read.End) {
		c.addViolation(Durability, "%s lacks the acknowledged job %s", read, submission.Name)
	} else if known := c.lifetimes[submission.JobID]; known.firstAbsence == nil || read.Revision < known.firstAbsence.Revision {
		known.firstAbsence = &read
	}
}

// checkPresence requires that an expired job does not return. It runs after checkReads.
func (c *checker) checkPresence(state api.Job, read Read) {
	if jobID := state.Report.JobID; c.hasExpired(jobID) && !c.mayExistTwice(jobID) &&
		read.Revision >= c.lifetimes[jobID].firstAbsence.Revision {
		c.addViolation(Retention, "job %s had expired in %s, and is in %s", state.Report.Name, c.lifetimes[jobID].firstAbsence, read)
	}
}
