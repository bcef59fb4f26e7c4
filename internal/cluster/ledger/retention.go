package ledger

import (
	"maps"
	"slices"
	"time"
)

// Aging adds monotonic time to the ages of the batches and the final jobs, and removes those past retention.
// No wall clock takes part.
type Aging struct {
	// Elapsed has passed since the proposer saw the ledger at the log index Revision.
	Revision  uint64        `json:"revision"`
	Elapsed   time.Duration `json:"elapsed"`
	Retention time.Duration `json:"retention"`
}

// NeedsAging reports whether an Aging would change a job or a batch.
func (l *Ledger) NeedsAging() bool { return len(l.Jobs) > l.activeJobCount || len(l.Batches) > 0 }

func (a Aging) isPastRetention(record *Job) bool {
	return record.Age >= a.Retention && record.Status.IsFinal()
}

func (l *Ledger) ageJobs(aging Aging, version int) Effect {
	if aging.Revision < l.AgingRevision {
		return Effect{} // Another command may have counted the same time.
	}
	l.AgingRevision = l.Revision
	l.Uptime += aging.Elapsed
	l.views.saveAges()
	for _, record := range l.Jobs {
		if record.Status.IsFinal() && record.Revision <= aging.Revision {
			record.Age += aging.Elapsed
		}
	}
	if version <= version8 {
		return l.replayAging(aging, version)
	}
	l.expireBatches(aging)
	return l.removeExpiredJobs(func(record *Job) bool {
		return aging.isPastRetention(record) && (record.ReplacedBy != "" || l.batchesByKey[record.getBatchKey()] == nil)
	})
}

// expireBatches removes each batch whose latest manifest and current jobs are all past retention.
func (l *Ledger) expireBatches(aging Aging) {
	isRetained := func(record *Job) bool { return record.ReplacedBy == "" && !aging.isPastRetention(record) }
	for key, b := range l.batchesByKey {
		if b.Revision <= aging.Revision {
			b.Age += aging.Elapsed
		}
		if b.Age >= aging.Retention && !slices.ContainsFunc(l.jobsByBatch[key], isRetained) {
			delete(l.batchesByKey, key)
		}
	}
	l.Batches = slices.DeleteFunc(l.Batches, func(b *batch) bool { return l.batchesByKey[batchKey{b.Developer, b.Name}] == nil })
}

func (l *Ledger) removeExpiredJobs(isExpired func(*Job) bool) Effect {
	if !slices.ContainsFunc(l.Jobs, isExpired) {
		return Effect{}
	}
	// A view shares the previous map.
	uptimes := map[string]time.Duration{}
	maps.Copy(uptimes, l.CauseUptimes)
	removed := l.removeJobs(isExpired)
	for _, record := range removed {
		for _, finding := range record.listCauses() {
			uptimes[finding.GetCauseID()] = l.Uptime
		}
	}
	for id := range l.removeCauses(func(id string) bool { return l.Uptime-uptimes[id] > causeRetention }) {
		delete(uptimes, id)
	}
	l.CauseUptimes = uptimes
	return Effect{ExpiredJobCount: len(removed)}
}
