package ledger

import (
	"cmp"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

// GetJobs answers a query from developer. The result stays valid when the ledger changes.
func (l *Ledger) GetJobs(query api.JobQuery, developer string) (api.JobList, error) {
	if query.IsPaged && query.SelectsAllJobs() {
		return l.getPage(query, developer)
	}
	selected, failure := l.selectJobs(query.JobSelection, developer, query.AcceptsReplacedBatch)
	if failure != nil {
		return api.JobList{}, failure
	}
	list := l.listJobs(selected, query)
	batches := l.selectBatches(query.JobSelection, developer)
	list.Rejections = listRejections(batches...)
	if len(list.Jobs) > 0 {
		paths := getJobPaths(batches)
		for index := range list.Jobs {
			list.Jobs[index].Path = paths[list.Jobs[index].Report.JobID]
		}
	}
	list.HasNewManifest = slices.ContainsFunc(batches, func(b *batch) bool { return b.Revision > query.ChangedAfter })
	return list, nil
}

// getPage answers a query with IsPaged.
func (l *Ledger) getPage(query api.JobQuery, caller string) (api.JobList, error) {
	const pageLength = 2048
	start := 0
	if query.PageStart != "" {
		if start = slices.Index(l.Jobs, l.jobsByID[query.PageStart]); start < 0 {
			return api.JobList{}, api.NewError(api.NotFound, "job %.100q has passed its retention time", query.PageStart)
		}
	}
	var selected []*Job
	owner, remaining := cmp.Or(query.Developer, caller), l.Jobs[start:]
	for ; len(remaining) > 0 && len(selected) < pageLength; remaining = remaining[1:] {
		if owner == api.AllDevelopers || remaining[0].Developer == owner {
			selected = append(selected, remaining[0])
		}
	}
	list := l.listJobs(selected, query)
	if len(remaining) > 0 {
		list.NextPageStart = remaining[0].ID
	}
	return list, nil
}

// selectJobs returns each selected job once.
func (l *Ledger) selectJobs(selection api.JobSelection, caller string, acceptsReplacedBatch bool) ([]*Job, *api.Error) {
	var selected []*Job
	isSelected := make(map[*Job]bool, len(selection.JobIDs))
	for _, id := range selection.JobIDs {
		record := l.jobsByID[id]
		if record == nil {
			return nil, api.NewError(api.NotFound, "job %.100q does not exist, or has passed its retention time", id)
		}
		if !isSelected[record] {
			isSelected[record], selected = true, append(selected, record)
		}
	}
	if selection.Batch == "" && len(selection.JobIDs) > 0 {
		return selected, nil
	}
	owner, isFound := cmp.Or(selection.Developer, caller), false
	candidates := l.Jobs
	if selection.Batch != "" && owner != api.AllDevelopers {
		candidates = l.jobsByBatch[batchKey{owner, selection.Batch}]
	}
	for _, record := range candidates {
		if (selection.Batch == "" || record.Batch == selection.Batch) && (owner == api.AllDevelopers || record.Developer == owner) {
			isFound = isFound || acceptsReplacedBatch || record.ReplacedBy == "" // A replaced job can outlast the rest of its batch.
			if !isSelected[record] {
				selected = append(selected, record)
			}
		}
	}
	if !isFound && selection.Batch != "" && len(listRejections(l.selectBatches(selection, caller)...)) == 0 {
		return nil, api.NewError(api.NotFound, "developer %q has no batch %q", owner, selection.Batch)
	}
	return selected, nil
}

// GetSpec returns the spec that workers and clients see. Unlike Spec, it names the trace of a script once that is recorded.
func (j *Job) GetSpec() job.Spec { return j.Spec.Resolve(&j.Summary) }

func (l *Ledger) listJobs(records []*Job, query api.JobQuery) api.JobList {
	list := api.JobList{Revision: l.Revision}
	for _, record := range records {
		if record.Revision <= query.ChangedAfter || query.Name != "" && query.Name != record.Name && query.Name != record.ID {
			continue
		}
		summary := record.Summary
		summary.Configuration.Label = record.Label
		view := api.Job{
			Report: report.Report{Name: record.Name, JobID: record.ID, Status: record.Status, Error: record.Error,
				ReusedFrom: record.ReusedFrom, Summary: summary},
			Spec: record.GetSpec(), Developer: record.Developer, Batch: record.Batch,
			SubmittedAt: record.SubmittedAt, FinishedAt: record.FinishedAt,
			FindingCount: len(summary.Findings), CommittedUnitCount: record.CommittedUnitCount, PendingUnitCount: len(record.Pending),
		}
		view.ReplacedBy, view.Report.Verdict = record.ReplacedBy, view.Report.GetVerdict()
		if query.IncludesCosts {
			view.Cost = summary.GetCost(record.Cost)
		}
		if query.OmitFindings {
			view.Report.Findings = nil
		}
		list.Jobs = append(list.Jobs, view)
	}
	return list
}

// ListBatches returns the batches of all developers, newest first.
func (v *View) ListBatches() []api.Batch {
	var batches []api.Batch
	indexes := map[[2]string]int{}
	for record := range v.iterateJobs {
		key := [2]string{record.Developer, record.Batch}
		index, isKnown := indexes[key]
		if !isKnown {
			index, indexes[key] = len(batches), len(batches)
			batches = append(batches, api.Batch{
				Name: record.Batch, Developer: record.Developer, SubmittedAt: record.SubmittedAt,
				JobCounts: map[report.Status]int{}, VerdictCounts: map[report.Verdict]int{},
			})
		}
		if record.ReplacedBy != "" {
			continue
		}
		batches[index].JobCounts[record.Status]++
		batches[index].Label = record.Label
		jobReport := report.Report{Status: record.Status, Summary: record.Summary}
		if jobReport.HasLimits() {
			batches[index].LimitedJobCount++
		}
		if record.Status == report.Complete {
			batches[index].VerdictCounts[jobReport.GetVerdict()]++
		}
		if len(record.Summary.Findings) > 0 {
			batches[index].FailedJobCount++
		}
	}
	for _, b := range v.state.Batches {
		rejectionCount := len(listRejections(b))
		if rejectionCount == 0 {
			continue
		}
		index, isKnown := indexes[[2]string{b.Developer, b.Name}]
		if !isKnown {
			index = len(batches)
			batches = append(batches,
				api.Batch{Name: b.Name, Developer: b.Developer, SubmittedAt: b.SubmittedAt, JobCounts: map[report.Status]int{}})
		}
		batches[index].JobCounts[report.Error] += rejectionCount
		batches[index].LimitedJobCount += rejectionCount
	}
	slices.Reverse(batches)
	slices.SortStableFunc(batches, func(a, b api.Batch) int { return b.SubmittedAt.Compare(a.SubmittedAt) })
	return batches
}

// ListLiveBlobs returns the blobs that a retained job may still need, to run, to resume or to replay a witness.
func (v *View) ListLiveBlobs() []digest.Hash {
	live := map[digest.Hash]bool{}
	for record := range v.iterateJobs {
		for _, hash := range record.Spec.ListBlobs() {
			live[hash] = true
		}
		for _, hash := range record.listOutputBlobs() {
			live[hash] = true
		}
	}
	delete(live, digest.Hash{})
	return slices.Collect(maps.Keys(live))
}

// listOutputBlobs returns the blobs on the storage nodes that the job's summary and units name.
func (j *Job) listOutputBlobs() []digest.Hash {
	hashes := slices.Clip(j.Summary.ListBlobs())
	for _, unit := range flattenUnits(j.ListUnits()) {
		unit.Blobs = slices.DeleteFunc(slices.Clone(unit.Blobs), func(hash digest.Hash) bool { return j.InlineBlobs[hash] != nil })
		hashes = append(hashes, unit.ListBlobs()...)
	}
	return hashes
}

// ListRevoked returns the sorted keys of the revoked credentials.
func (l *Ledger) ListRevoked() []string { return slices.Sorted(maps.Keys(l.Revoked)) }

// GetPendingUnitCount returns the number of pending units of the jobs that are not final.
func (l *Ledger) GetPendingUnitCount() int { return l.pendingUnitCount }

// GetJobNames returns api.NodeList.JobNames for workers.
func (l *Ledger) GetJobNames(workers []api.Worker) map[string]string {
	names := map[string]string{}
	for _, worker := range workers {
		for _, id := range worker.Running {
			if record := l.jobsByID[id.JobID]; record != nil {
				names[record.ID] = record.Name
			}
		}
	}
	return names
}
