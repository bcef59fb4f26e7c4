package ledger

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// laterSessionCount bounds Job.LaterSessions.
const laterSessionCount = 16

// versionKey is equal for the jobs of which one may replace another.
type versionKey struct{ developer, batch, name string }

func (j *Job) isReplaceable() bool { return j.Batch != "" && j.Input != api.Input{} }

func (j *Job) getVersionKey() versionKey { return versionKey{j.Developer, j.Batch, j.Name} }

func (j *Job) getCheckHash() string {
	return cmp.Or(j.Input.CheckHash, j.Summary.Configuration.CheckHash)
}

func (j *Job) hasSameCheck(other *Job) bool {
	return j.getCheckHash() != "" && j.getCheckHash() == other.getCheckHash()
}

func (j *Job) hasSession(session string) bool {
	return j.Session == session || slices.Contains(j.LaterSessions, session)
}

// resubmitJob renews the retention of an existing job, and makes it the current one of input.
func (l *Ledger) resubmitJob(record *Job, input api.Input, session string) {
	record.Revision, record.Age = l.Revision, 0
	if record.hasSession(session) {
		return // A delayed duplicate must not undo a later submission.
	}
	record.LaterSessions = slices.Concat(record.LaterSessions[max(0, len(record.LaterSessions)+1-laterSessionCount):], []string{session})
	wasCurrent := record.ReplacedBy == ""
	if record.ReplacedBy = ""; record.isReplaceable() && input != (api.Input{}) {
		record.Input = input
		l.replaceJobs(record, session, wasCurrent)
	}
}

// replaceJobs records that session has submitted record in place of the current jobs of other sessions with the same
// settings and path. Only an input that had no current job is taken for a moved file, and replaces those with its check.
func (l *Ledger) replaceJobs(record *Job, session string, wasCurrent bool) {
	if !record.isReplaceable() {
		return
	}
	var replaced, withSameCheck []*Job
	for _, other := range l.jobVersions[record.getVersionKey()] {
		switch settings := other.Input.Settings; {
		case other.ReplacedBy != "" || other.hasSession(session) || settings != record.Input.Settings && settings != record.Input.FormerSettings:
		case other.Input.Path == record.Input.Path:
			replaced = append(replaced, other)
		case record.hasSameCheck(other):
			withSameCheck = append(withSameCheck, other)
		}
	}
	if len(replaced) == 0 && !wasCurrent {
		replaced = withSameCheck
	}
	for _, other := range replaced {
		other.ReplacedBy, other.Revision = record.ID, l.Revision
	}
}

// deriveReplacements sets ReplacedBy of records as version3 derived it: the latest job of another session with the same
// settings, and the same path or check.
func (l *Ledger) deriveReplacements(records []*Job) {
	for _, record := range records {
		if !record.isReplaceable() {
			continue
		}
		latestRevision := record.SubmissionRevision
		record.ReplacedBy = ""
		for _, other := range l.jobVersions[record.getVersionKey()] {
			if other.SubmissionRevision > latestRevision && other.Session != record.Session && other.Input.Settings == record.Input.Settings &&
				(other.Input.Path == record.Input.Path || record.hasSameCheck(other)) {
				record.ReplacedBy, latestRevision = other.ID, other.SubmissionRevision
			}
		}
	}
}
