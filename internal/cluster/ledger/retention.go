package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/report"
)

// Aging adds monotonic time to the ages of the final jobs, and removes those past retention. No wall clock takes part.
type Aging struct {
	// Elapsed has passed since the proposer saw the ledger at the log index Revision.
	Revision  uint64        `json:"revision"`
	Elapsed   time.Duration `json:"elapsed"`
	Retention time.Duration `json:"retention"`
}

// HasFinalJobs reports whether an Aging would change a job.
func (l *Ledger) HasFinalJobs() bool { return len(l.Jobs) > l.activeJobCount }

// hasPassed follows triage.Risks.GetVerdict, but a command of an earlier version must keep its effect.
func (j *Job) hasPassed(version int) bool {
	summary := &j.Summary
	return j.Status == report.Complete && len(summary.Findings)+len(summary.Unexplorable) == 0 &&
		summary.States.Failed.IsZero() && summary.States.Unexplorable.IsZero() && !summary.Coverage.HasKind(report.OlderEngine) &&
		(version <= version6 || !summary.Coverage.HasKind(report.SkippedScenarios))
}

// siblingKey is equal for the current jobs that replaceJobs distinguishes only by their paths.
type siblingKey struct {
	versionKey
	checkHash string
	settings  digest.Hash
}

func (j *Job) listSiblingKeys() []siblingKey {
	if !j.isReplaceable() || j.ReplacedBy != "" || j.getCheckHash() == "" {
		return nil
	}
	return []siblingKey{
		{j.getVersionKey(), j.getCheckHash(), j.Input.Settings},
		{j.getVersionKey(), j.getCheckHash(), cmp.Or(j.Input.FormerSettings, j.Input.Settings)},
	}
}

func (l *Ledger) ageJobs(aging Aging, version int) Effect {
	if aging.Revision < l.AgingRevision {
		return Effect{} // Another command may have counted the same time.
	}
	l.AgingRevision = l.Revision
	isPastRetention := func(record *Job) bool { return record.Status.IsFinal() && record.Age >= aging.Retention }
	isBatchRetained := map[[2]string]bool{}
	for _, record := range l.Jobs {
		if record.Status.IsFinal() && record.Revision <= aging.Revision {
			record.Age += aging.Elapsed
		}
		if !isPastRetention(record) {
			isBatchRetained[[2]string{record.Developer, record.Batch}] = true
		}
	}
	// Without a current job that has not passed, the rest of its batch would pass.
	mayExpire := func(record *Job) bool {
		isOfEarlierRelease := record.Batch != "" && record.EngineVersion == "" // It may have no Input.
		decidesBatch := (record.isReplaceable() || isOfEarlierRelease) && record.ReplacedBy == "" && !record.hasPassed(version)
		return isPastRetention(record) && (!decidesBatch || !isBatchRetained[[2]string{record.Developer, record.Batch}])
	}
	// Without its job, an unchanged input would be taken for a moved sibling, and replace that.
	isSiblingRetained := map[siblingKey]bool{}
	for _, record := range l.Jobs {
		for _, key := range record.listSiblingKeys() {
			isSiblingRetained[key] = isSiblingRetained[key] || !mayExpire(record)
		}
	}
	isExpired := func(record *Job) bool {
		return mayExpire(record) && !slices.ContainsFunc(record.listSiblingKeys(), func(key siblingKey) bool { return isSiblingRetained[key] })
	}
	l.Uptime += aging.Elapsed
	defer l.expireDeclarations(aging.Retention)
	defer l.expireSiblingGroups(aging.Retention)
	if !slices.ContainsFunc(l.Jobs, isExpired) {
		return Effect{}
	}
	jobCount := len(l.Jobs)
	// A captured state shares the previous map.
	uptimes := map[string]time.Duration{}
	maps.Copy(uptimes, l.CauseUptimes)
	for _, record := range l.Jobs {
		for _, finding := range record.Summary.Findings {
			uptimes[finding.GetCauseID()] = l.Uptime
		}
	}
	maps.DeleteFunc(uptimes, func(_ string, uptime time.Duration) bool { return l.Uptime-uptime > causeRetention })
	l.CauseUptimes = uptimes
	l.removeJobs(isExpired, func(id string, _ time.Time) bool { return l.Uptime-uptimes[id] > causeRetention })
	return Effect{ExpiredJobCount: jobCount - len(l.Jobs)}
}
