package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

// causeRetention is how long the history of a cause outlasts its last job.
const causeRetention = 365 * 24 * time.Hour

func (j *Job) getOccurrence() api.Occurrence {
	return api.Occurrence{
		JobID: j.ID, JobName: j.Name, Developer: j.Developer, Batch: j.Batch,
		Target: j.Spec.Target, Label: j.Label, SubmittedAt: j.SubmittedAt,
	}
}

// listCauses returns the job's first finding with each cause ID.
func (j *Job) listCauses() (findings []*report.Finding) {
	for index := range j.Summary.Findings {
		finding := &j.Summary.Findings[index]
		if !slices.ContainsFunc(findings, func(other *report.Finding) bool { return other.GetCauseID() == finding.GetCauseID() }) {
			findings = append(findings, finding)
		}
	}
	return findings
}

func addOccurrence(history api.CauseHistory, finding *report.Finding, occurrence api.Occurrence) api.CauseHistory {
	if history.JobCount++; history.JobCount == 1 || occurrence.SubmittedAt.Before(history.First.SubmittedAt) {
		history.First = occurrence
	}
	if !occurrence.SubmittedAt.Before(history.Last.SubmittedAt) {
		history.ID, history.Layer, history.Title, history.Last = finding.GetCauseID(), finding.Layer, finding.Title, occurrence
	}
	return history
}

// expireJobs removes the final jobs that finished before limit.
func (l *Ledger) expireJobs(limit time.Time) {
	l.removeJobs(func(record *Job) bool { return record.Status.IsFinal() && record.FinishedAt.Before(limit) })
	l.removeCauses(func(id string) bool { return limit.Sub(l.ExpiredCauses[id].Last.SubmittedAt) > causeRetention })
}

// removeCauses follows removeJobs, and removes the expired histories of the causes that no job has. It returns their IDs.
func (l *Ledger) removeCauses(isExpired func(id string) bool) map[string]bool {
	removed := map[string]bool{}
	for id := range l.ExpiredCauses {
		if isExpired(id) {
			removed[id] = true
		}
	}
	for index := 0; index < len(l.Jobs) && len(removed) > 0; index++ {
		for _, finding := range l.Jobs[index].listCauses() {
			delete(removed, finding.GetCauseID())
		}
	}
	maps.DeleteFunc(l.ExpiredCauses, func(id string, _ api.CauseHistory) bool { return removed[id] })
	return removed
}

// removeJobs removes the expired jobs, and adds the histories of their findings to a new ExpiredCauses, which no view shares.
func (l *Ledger) removeJobs(isExpired func(*Job) bool) (removed []*Job) {
	l.Jobs = slices.DeleteFunc(l.Jobs, func(record *Job) bool {
		if !isExpired(record) {
			return false
		}
		removed = append(removed, record)
		return true
	})
	causes := map[string]api.CauseHistory{}
	maps.Copy(causes, l.ExpiredCauses)
	for _, record := range removed {
		occurrence := record.getOccurrence()
		occurrence.IsExpired = true
		for _, finding := range record.listCauses() {
			causes[finding.GetCauseID()] = addOccurrence(causes[finding.GetCauseID()], finding, occurrence)
		}
	}
	l.ExpiredCauses = causes
	l.unindexJobs(removed)
	return removed
}

// GetCauses answers a query.
func (v *View) GetCauses(query api.CauseQuery) []api.CauseHistory {
	histories := map[string]api.CauseHistory{}
	for _, id := range query.IDs {
		histories[id] = v.state.ExpiredCauses[id]
	}
	if len(query.IDs) == 0 {
		maps.Copy(histories, v.state.ExpiredCauses)
	}
	addJob := func(id string, record *Job, finding *report.Finding) {
		history, isSelected := histories[id]
		if !isSelected && len(query.IDs) > 0 {
			return
		}
		if query.ListsOccurrences {
			history.Occurrences = append(history.Occurrences, record.getOccurrence())
		}
		histories[id] = addOccurrence(history, finding, record.getOccurrence())
	}
	for record := range v.iterateJobs {
		for _, finding := range record.listCauses() {
			addJob(finding.GetCauseID(), record, finding)
		}
		for index := 0; len(query.IDs) > 0 && index < len(record.Summary.Findings); index++ {
			if finding := &record.Summary.Findings[index]; finding.ID != finding.GetCauseID() {
				addJob(finding.ID, record, finding)
			}
		}
	}
	maps.DeleteFunc(histories, func(_ string, history api.CauseHistory) bool { return history.JobCount == 0 })
	return slices.SortedFunc(maps.Values(histories), func(a, b api.CauseHistory) int {
		return cmp.Or(b.Last.SubmittedAt.Compare(a.Last.SubmittedAt), cmp.Compare(a.ID, b.ID))
	})
}
