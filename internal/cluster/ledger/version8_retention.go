package ledger

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/report"
)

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

// replayAging removes the jobs that an Aging up to version8 has removed.
func (l *Ledger) replayAging(aging Aging, version int) Effect {
	isBatchRetained := map[[2]string]bool{}
	for _, record := range l.Jobs {
		if !aging.isPastRetention(record) {
			isBatchRetained[[2]string{record.Developer, record.Batch}] = true
		}
	}
	// Without a current job that has not passed, the rest of its batch would pass.
	mayExpire := func(record *Job) bool {
		isOfEarlierRelease := record.Batch != "" && record.EngineVersion == "" // It may have no Input.
		decidesBatch := (record.isReplaceable() || isOfEarlierRelease) && record.ReplacedBy == "" && !record.hasPassed(version)
		return aging.isPastRetention(record) && (!decidesBatch || !isBatchRetained[[2]string{record.Developer, record.Batch}])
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
	defer l.expireSiblingGroups(aging.Retention)
	return l.removeExpiredJobs(isExpired)
}
