package ledger

import (
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
)

// versionKey is equal for the jobs of which one may replace another.
type versionKey struct {
	developer, batch, name string
	settings               digest.Hash
}

func (j *Job) isReplaceable() bool { return j.Batch != "" && j.Input != api.Input{} }

func (j *Job) getVersionKey() versionKey {
	return versionKey{j.Developer, j.Batch, j.Name, j.Input.Settings}
}

// hasSameInput reports whether two jobs with one versionKey come from the same file, or have the same check.
// An equal name alone would let an unrelated workload from another directory hide a failure.
func (j *Job) hasSameInput(other *Job) bool {
	checkHash := j.Summary.Configuration.CheckHash
	return j.Input.Path == other.Input.Path || checkHash != "" && checkHash == other.Summary.Configuration.CheckHash
}

// findReplacement returns the ID of the latest job that a later session submitted in place of record, or "".
func (l *Ledger) findReplacement(record *Job) (id string) {
	if !record.isReplaceable() {
		return ""
	}
	latestRevision := record.SubmissionRevision
	for _, other := range l.jobVersions[record.getVersionKey()] {
		if other.SubmissionRevision > latestRevision && other.Session != record.Session && record.hasSameInput(other) {
			id, latestRevision = other.ID, other.SubmissionRevision
		}
	}
	return id
}
