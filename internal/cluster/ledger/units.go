package ledger

import (
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

// Abandon leaves a job incomplete because one of its units keeps failing.
type Abandon struct {
	ID api.UnitID `json:"id"`
	// ResumeCount must equal the job's, so that the failures before a resumption do not count after it.
	ResumeCount int    `json:"resume_count"`
	Reason      string `json:"reason"`
	// LacksWorkers means that Reason is a loss, a fault or an absence of workers. Such a job stays resumable even with a PostponedError.
	LacksWorkers bool `json:"lacks_workers,omitempty"`
}

// IsPending reports whether a result for the unit would be committed.
func (l *Ledger) IsPending(id api.UnitID) bool {
	record := l.jobsByID[id.JobID]
	if record == nil || record.Status.IsFinal() {
		return false
	}
	_, isPending := record.Pending[id.Path]
	return isPending
}

// PendingUnit describes a unit whose result would be committed.
type PendingUnit struct {
	// Developer owns the unit's job.
	Developer string
	unit      job.Unit
	// traces has each Spec.Trace with which the unit may have been granted, the latest first. Other units record a script meanwhile.
	traces []digest.Hash
}

// FindPendingUnit returns nil unless IsPending. The result stays valid when the ledger changes.
func (l *Ledger) FindPendingUnit(id api.UnitID) *PendingUnit {
	if !l.IsPending(id) {
		return nil
	}
	record := l.jobsByID[id.JobID]
	pending := &PendingUnit{Developer: record.Developer, traces: []digest.Hash{record.GetSpec().Trace}, unit: record.Pending[id.Path]}
	if record.Summary.Recording != nil {
		pending.traces = append(pending.traces, record.Summary.Recording.ReplacedTrace, record.Spec.Trace)
	}
	return pending
}

// HasInputs reports whether a grant of the unit can have inputHash.
func (p *PendingUnit) HasInputs(inputHash digest.Hash) bool {
	return slices.ContainsFunc(p.traces, func(trace digest.Hash) bool { return inputHash == api.HashInputs(trace, p.unit) })
}

func (l *Ledger) startJobs(jobIDs []string, now time.Time) {
	for _, id := range jobIDs {
		if record := l.jobsByID[id]; record != nil && record.Status == report.Queued {
			l.modifyJob(record, now, func() { record.Status = report.Running })
		}
	}
}

// completeUnit is the compare-and-swap that makes each state count once: if the unit is pending, it is
// replaced by its children and its summary is added. A path never becomes pending a second time.
func (l *Ledger) completeUnit(request api.CompleteRequest, now time.Time, version int) (effect Effect) {
	id := request.ID
	if !l.IsPending(id) || l.DefectiveWorkers[request.WorkerName] != "" && request.ConfirmedBy == "" {
		return effect
	}
	effect.Committed = &id
	record := l.jobsByID[id.JobID]
	checkHash := record.getCheckHash()
	l.modifyJob(record, now, func() {
		if record.CommittedUnitCount == 0 && record.Spec.IsHermetic() {
			record.Build = request.Build
		} else if record.Build != request.Build {
			record.Build = digest.Hash{}
		}
		record.CommittedUnitCount++
		if version > version9 {
			record.recordCommitter(&request)
		}
		transition := record.ApplyResult(&record.Summary, id.Path, request.Result)
		record.Status, record.Error, effect.Children = transition.Status, transition.Error, transition.AddedPaths
		if record.Status.IsFinal() {
			record.Tree, effect.Finished = job.Tree{}, []*Job{record}
		}
		record.addInlineBlobs(request.InlineBlobs)
	})
	if version <= version3 && record.getCheckHash() != checkHash {
		l.deriveReplacements(l.jobVersions[record.getVersionKey()])
	}
	return effect
}

func (l *Ledger) abandonJob(abandon Abandon, now time.Time) Effect {
	record := l.jobsByID[abandon.ID.JobID]
	if !l.IsPending(abandon.ID) || record.ResumeCount != abandon.ResumeCount {
		return Effect{}
	}
	l.modifyJob(record, now, func() {
		if record.Status, record.Error = report.Incomplete, abandon.Reason; !abandon.LacksWorkers {
			record.Status, record.Error = record.GetStatusAfterFailure(abandon.Reason)
		}
	})
	return Effect{Finished: []*Job{record}}
}
