package ledger

import (
	"fmt"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/report"
)

// formatVersion is the version of snapshots and of commands. The fields that an earlier version lacks decode as zero.
const formatVersion, oldestFormatVersion = 10, 1

// A stored command must keep its effect, because later ones depend on which jobs exist. Each constant is the last
// version whose commands have some behavior; the files version8*.go replay those.
const (
	version3 = 3 // Replacements are derived, and a batch is resumed whole or not at all.
	version5 = 5 // A Submit adds no siblingGroup.
	version6 = 6 // An Aging takes a job with report.SkippedScenarios for a passed one.
	version8 = 8 // A batch has no entries.
	version9 = 9 // A job does not record its workers.
)

// migrations converts the state. Each function applies to the versions up to lastVersion.
var migrations = []struct {
	lastVersion int
	migrate     func(*Ledger)
}{
	{version3, func(l *Ledger) { l.deriveReplacements(l.Jobs) }},
	{version8, (*Ledger).createBatches},
}

// migrateState raises l.Version to at least version.
func (l *Ledger) migrateState(version int) {
	for _, migration := range migrations {
		if l.Version <= migration.lastVersion && migration.lastVersion < version {
			migration.migrate(l)
		}
	}
	l.Version = max(l.Version, version)
}

// NeedsMigration reports whether the latest command precedes OldestRelease. Any command of this program, the
// empty one included, then migrates the ledger at the same log index on all replicas.
func (l *Ledger) NeedsMigration() bool {
	return l.Revision > 0 && !l.Includes(OldestRelease)
}

const declarationError = "it was not accepted before the upgrade"

// createBatches makes an entry of each current submission, and of each input that was declared and never submitted.
func (l *Ledger) createBatches() {
	for _, record := range l.Jobs {
		if record.EngineVersion == "" {
			record.Summary.MergeFormerFindings()
		}
		if record.Batch != "" && record.ReplacedBy == "" {
			entries := l.ensureBatch(record.getBatchKey(), record.SubmittedAt).Entries
			entries[record.ID] = entry{JobID: record.ID}
			// Up to version3, a job has only the first path of its equal inputs, so no key may replace it.
			for _, submission := range record.listSubmissions() {
				key := getEntryKey(submission.Path, record.Input.Settings)
				if submission.IsCurrent && record.isReplaceable() && record.EngineVersion != "" && entries[key] == (entry{}) {
					entries[key] = entry{JobID: record.ID}
					delete(entries, record.ID)
				}
			}
		}
		record.version8Job = version8Job{}
	}
	for _, d := range l.Declarations {
		entries := l.ensureBatch(batchKey{d.Developer, d.Batch}, time.Time{}).Entries
		entries[getEntryKey(d.Path, d.FlagSettings)] = entry{Path: d.Name, Error: declarationError}
	}
	l.version8State, l.jobVersions = version8State{}, nil
}

// upgradeEngine marks the jobs that have units, which only a retired engine can run, and ends the unfinished ones.
func (l *Ledger) upgradeEngine(release Release, now time.Time) (effect Effect) {
	hasRetiredAll := release.HasRetired(l.EngineVersion) // A job names its client's engine, which may be later than the cluster's.
	l.EngineVersion, l.OldestEngineVersion = release.EngineVersion, release.OldestEngineVersion
	for _, record := range l.Jobs {
		if !hasRetiredAll && !l.HasRetired(record.EngineVersion) {
			continue
		}
		l.views.saveJobs(record)
		record.IsObsolete = len(record.Pending) > 0
		if !record.Status.IsFinal() {
			effect.Finished = append(effect.Finished, record)
			effect.Activated = append(effect.Activated, l.endObsoleteJob(record, now)...)
		}
	}
	return effect
}

// endObsoleteJob leaves record incomplete, with its findings. It returns the job that evaluates it again, if it has
// created one. That is possible only without a target, which links its engine.
func (l *Ledger) endObsoleteJob(record *Job, now time.Time) (created []*Job) {
	remedy := fmt.Sprintf("rebuild its target %.12s from this release, and submit it again", record.Spec.Target)
	if record.Spec.Target.IsZero() {
		successorID := digest.HashBytes([]byte(record.ID + l.EngineVersion)).String()[:jobIDLength]
		if l.jobsByID[successorID] == nil {
			created = append(created, l.repeatJob(record, successorID, now))
		}
		remedy = "job " + successorID + " evaluates it again"
	}
	if message := "an earlier engine has left the job unfinished; " + remedy; record.Error != message {
		l.modifyJob(record, now, func() { record.Status, record.Error = report.Incomplete, message })
	}
	return created
}

// repeatJob adds a successor of record with the cluster's engine.
func (l *Ledger) repeatJob(record *Job, id string, now time.Time) *Job {
	successor := record.newSuccessor(id, now, l.Revision)
	successor.EngineVersion = l.EngineVersion
	successor.Spec.EngineVersion = l.EngineVersion
	successor.Spec.Continuation = digest.Hash{}
	l.addSuccessor(record, successor)
	return successor
}
