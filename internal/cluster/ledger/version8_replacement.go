package ledger

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
)

// recentSubmissionCount bounds Job.Submissions, apart from the first and the current ones.
const recentSubmissionCount = 16

// pathSubmission is one submission of a job. Equal inputs at several paths share a job, which is current while any of them is.
type pathSubmission struct {
	Path      digest.Hash `json:"path"`
	Session   string      `json:"session"`
	IsCurrent bool        `json:"is_current,omitempty"`
	// RelativePath is that of the storedInput.
	RelativePath digest.Hash `json:"relative_path,omitzero"`
}

// versionKey is equal for the jobs of which one may replace another.
type versionKey struct{ developer, batch, name string }

func (j *Job) isReplaceable() bool { return j.Batch != "" && j.Input != storedInput{} }

func (j *Job) getVersionKey() versionKey { return versionKey{j.Developer, j.Batch, j.Name} }

func (j *Job) getCheckHash() string {
	return cmp.Or(j.Input.CheckHash, j.Summary.Configuration.CheckHash)
}

func (j *Job) hasSameCheck(other *Job) bool {
	return j.getCheckHash() != "" && j.getCheckHash() == other.getCheckHash()
}

// listSubmissions returns a copy of the job's submissions, the oldest first.
func (j *Job) listSubmissions() []pathSubmission {
	if len(j.Submissions) == 0 {
		return []pathSubmission{{j.Input.Path, j.Session, j.ReplacedBy == "", j.Input.RelativePath}}
	}
	return slices.Clone(j.Submissions)
}

func hasSubmission(submissions []pathSubmission, path digest.Hash, session string) bool {
	return slices.ContainsFunc(submissions, func(s pathSubmission) bool { return s.Path == path && s.Session == session })
}

// markSiblings records submit.stored.Siblings, and sets the RelativePath of their earlier submissions.
func (l *Ledger) markSiblings(submit Submit, version int) {
	if len(submit.stored.Siblings) == 0 {
		return
	}
	relativePaths := map[digest.Hash]digest.Hash{}
	for _, sibling := range submit.stored.Siblings {
		relativePaths[sibling.Path] = sibling.RelativePath
	}
	if version > version5 {
		l.addSiblingGroup(siblingGroup{submit.Developer, submit.Request.Batch, relativePaths, l.Uptime})
	}
	for _, record := range l.Jobs {
		if record.Developer != submit.Developer || record.Batch != submit.Request.Batch || !record.isReplaceable() {
			continue
		}
		submissions := record.listSubmissions()
		for index, submission := range submissions {
			if relativePath, isSibling := relativePaths[submission.Path]; isSibling {
				submissions[index].RelativePath, record.Submissions = relativePath, submissions
			}
		}
	}
}

// findRelativePath returns the RelativePath of a current submission of path, or else the declared one.
func (l *Ledger) findRelativePath(key versionKey, path digest.Hash) digest.Hash {
	for _, record := range l.jobVersions[key] {
		for _, submission := range record.listSubmissions() {
			if submission.IsCurrent && submission.Path == path && submission.RelativePath != (digest.Hash{}) {
				return submission.RelativePath
			}
		}
	}
	return l.findDeclaredPath(key, path)
}

// resubmitJob makes an existing job the current one of input.
func (l *Ledger) resubmitJob(record *Job, input storedInput, session string) {
	submissions, path := record.listSubmissions(), cmp.Or(input, record.Input).Path
	if hasSubmission(submissions, path, session) {
		return // A delayed duplicate must not undo a later submission.
	}
	record.Submissions = nil
	for index, submission := range append(submissions, pathSubmission{path, session, true, cmp.Or(input, record.Input).RelativePath}) {
		if index == 0 || submission.IsCurrent || index > len(submissions)-recentSubmissionCount {
			record.Submissions = append(record.Submissions, submission)
		}
	}
	wasCurrent := record.ReplacedBy == ""
	if record.ReplacedBy = ""; record.isReplaceable() && input != (storedInput{}) {
		record.Input = input
		l.replaceJobs(record, session, wasCurrent)
	}
}

// replaceJobs records that session has submitted record in place of the current submissions of other sessions with the same
// settings and path. Without any, the input is taken for a moved file. It then replaces the other paths of its own job and,
// unless that was current, the jobs with its check. A move keeps the RelativePath.
func (l *Ledger) replaceJobs(record *Job, session string, wasCurrent bool) {
	if !record.isReplaceable() {
		return
	}
	if !l.replaceSubmissions(record, session, func(_ *Job, submission pathSubmission) bool { return submission.Path == record.Input.Path }) {
		l.replaceSubmissions(record, session, func(other *Job, submission pathSubmission) bool {
			return submission.RelativePath == record.Input.RelativePath && (other == record || !wasCurrent && record.hasSameCheck(other)) &&
				!l.hasAmbiguousPath(record.getVersionKey(), submission)
		})
	}
}

// replaceSubmissions replaces the selected current submissions that have the settings of record and a path that session has
// not submitted for their job. It reports whether there was one.
func (l *Ledger) replaceSubmissions(record *Job, session string, isSelected func(*Job, pathSubmission) bool) (hasReplaced bool) {
	for _, other := range l.jobVersions[record.getVersionKey()] {
		if settings := other.Input.Settings; other.ReplacedBy != "" || settings != record.Input.Settings && settings != record.Input.FormerSettings {
			continue
		}
		submissions := other.listSubmissions()
		for index, submission := range submissions {
			if submission.IsCurrent && isSelected(other, submission) && !hasSubmission(submissions, submission.Path, session) {
				submissions[index].IsCurrent, other.Submissions, hasReplaced = false, submissions, true
			}
		}
		if !slices.ContainsFunc(submissions, func(s pathSubmission) bool { return s.IsCurrent }) {
			other.ReplacedBy, other.Revision = record.ID, l.Revision
		}
	}
	return hasReplaced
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
