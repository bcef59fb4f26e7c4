package ledger

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

// formerWorkloadError is the error of an entry that has a job, and whose path has become a module or a directory.
const formerWorkloadError = `this input had a job, but defines no run any more; correct it, or pass it to "crashcut remove"`

type batchKey struct{ developer, name string }

// batch is the result of the manifests that one developer has submitted under one name. A job of a batch has no
// ReplacedBy if and only if an entry names it.
type batch struct {
	Developer   string    `json:"developer"`
	Name        string    `json:"name"`
	SubmittedAt time.Time `json:"submitted_at"`
	// Entries has the results of getEntryKey as keys.
	Entries map[string]entry `json:"entries"`
	// RequestRevisions maps the request key of each manifest to the log index of its first application.
	RequestRevisions map[string]uint64 `json:"request_revisions"`
	// Revision is the log index of the latest manifest, and Age a lower bound of the time since.
	Revision uint64        `json:"revision"`
	Age      time.Duration `json:"age,omitempty"`
	// isShared means that a View may have the maps.
	isShared bool
}

// entry is the state of one key. It stays after its removal, so that a delayed request cannot restore it.
type entry struct {
	Path string `json:"path,omitempty"`
	// JobID is the latest job of the key. Error says why a later manifest has made none.
	JobID string `json:"job_id,omitempty"`
	Error string `json:"error,omitempty"`
	// Revision is that of the manifest in batch.RequestRevisions.
	Revision uint64 `json:"revision,omitempty"`
}

func getEntryKey(pathHash, settings digest.Hash) string {
	return digest.HashBytes(slices.Concat(pathHash[:], settings[:])).String()
}

func (j *Job) getBatchKey() batchKey { return batchKey{j.Developer, j.Batch} }

// unshareMaps must precede each change of the maps of b.
func (b *batch) unshareMaps() {
	if b.isShared {
		b.Entries = maps.Clone(b.Entries)
		b.RequestRevisions = maps.Clone(b.RequestRevisions)
		b.isShared = false
	}
}

func (l *Ledger) ensureBatch(key batchKey, now time.Time) *batch {
	if l.batchesByKey[key] == nil {
		l.batchesByKey[key] = &batch{
			Developer: key.developer, Name: key.name, SubmittedAt: now,
			Entries: map[string]entry{}, RequestRevisions: map[string]uint64{},
		}
		l.Batches = append(l.Batches, l.batchesByKey[key])
	}
	return l.batchesByKey[key]
}

// applyManifest sets the entries of a request whose submissions have the given results.
func (l *Ledger) applyManifest(submit Submit, results []api.SubmitResult, now time.Time) {
	entries, previous := map[string]entry{}, l.batchesByKey[batchKey{submit.Developer, submit.Request.Batch}]
	addEntry := func(input api.Entry, jobID string) {
		pathHash := digest.HashBytes([]byte(input.Path))
		if key := getEntryKey(pathHash, input.DeclaredSettings); previous != nil && previous.Entries[key].Error == declarationError {
			entries[key] = entry{}
		}
		key := getEntryKey(pathHash, input.Settings)
		if input.Path == "" {
			key = jobID
		}
		if other := entries[key]; other.JobID != "" && other.JobID != jobID {
			entries[other.JobID] = other // The jobs of one manifest never replace each other.
		}
		if key != "" {
			entries[key] = entry{Path: input.Path, JobID: jobID, Error: input.Error}
		}
	}
	keepsFormerWorkloads := previous != nil && l.Includes(Release{EngineVersion: "7"})
	for _, input := range submit.Request.Entries {
		if keepsFormerWorkloads && input.Error == "" && !input.IsSuperseded &&
			l.wasWorkload(previous.Entries[getEntryKey(digest.HashBytes([]byte(input.Path)), input.Settings)]) {
			input.Error = formerWorkloadError
		}
		addEntry(input, "")
	}
	for index, submission := range submit.Request.Submissions {
		if failure := results[index].Error; failure != nil {
			submission.Entry.Error = failure.Message
		}
		addEntry(submission.Entry, results[index].JobID)
	}
	if len(entries) > 0 {
		l.setEntries(l.ensureBatch(batchKey{submit.Developer, submit.Request.Batch}, now), submit.Request.RequestKey, entries)
	}
}

// wasWorkload reports whether previous has a job that has judged states, or still may. A module has a job that ends with
// an error in its first unit if the script that loads it cannot be parsed.
func (l *Ledger) wasWorkload(previous entry) bool {
	record := l.jobsByID[previous.JobID]
	isUnrecorded := record != nil && record.Status == report.Error && record.CommittedUnitCount <= 1 && len(record.Summary.Findings) == 0
	return previous.JobID != "" && !isUnrecorded
}

// Removal removes entries from a batch of Developer.
type Removal struct {
	Developer string            `json:"developer"`
	Request   api.RemoveRequest `json:"request"`
}

func (l *Ledger) removeEntries(removal Removal) Effect {
	request := removal.Request
	b := l.batchesByKey[batchKey{removal.Developer, request.Batch}]
	if b == nil {
		return Effect{Error: api.NewError(api.NotFound, "developer %q has no batch %q", removal.Developer, request.Batch)}
	}
	if b.RequestRevisions[request.RequestKey] != 0 {
		return Effect{}
	}
	keysBySelector, removed := map[string][]string{}, map[string]entry{}
	for key, current := range b.Entries {
		if current.JobID+current.Error != "" {
			keysBySelector[current.Path] = append(keysBySelector[current.Path], key)
			keysBySelector[current.JobID] = append(keysBySelector[current.JobID], key)
		}
	}
	for _, selector := range request.Selectors {
		keys := keysBySelector[selector]
		if keys == nil && !path.IsAbs(selector) {
			keys = keysBySelector[path.Join(request.WorkingDirectory, selector)]
		}
		if selector == "" || keys == nil {
			return Effect{Error: api.NewError(api.NotFound,
				"batch %q has no entry with the path or current job ID %.200q", request.Batch, selector)}
		}
		for _, key := range keys {
			removed[key] = entry{}
		}
	}
	l.setEntries(b, request.RequestKey, removed)
	return Effect{}
}

// setEntries replaces the entries with equal keys. A repeated request keeps the position of its first application,
// so it undoes no later one.
func (l *Ledger) setEntries(b *batch, requestKey string, entries map[string]entry) {
	b.unshareMaps()
	revision := cmp.Or(b.RequestRevisions[requestKey], l.Revision)
	if requestKey != "" {
		b.RequestRevisions[requestKey] = revision
	}
	b.Revision, b.Age = l.Revision, 0
	successors := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		previous, next := b.Entries[key], entries[key]
		if next.Error != "" {
			next.JobID = cmp.Or(next.JobID, previous.JobID)
		}
		if previous.Revision <= revision {
			next.Revision = revision
			b.Entries[key] = next
		}
		successor := cmp.Or(b.Entries[key].JobID, api.Removed)
		successors[previous.JobID], successors[next.JobID] = successor, successor
	}
	for _, current := range b.Entries { // Equal inputs at several paths share a job.
		if successors[current.JobID] != "" {
			successors[current.JobID] = ""
		}
	}
	for id, successor := range successors {
		if record := l.jobsByID[id]; record != nil && record.ReplacedBy != successor {
			l.views.saveJobs(record)
			record.ReplacedBy, record.Revision = successor, l.Revision
		}
	}
}

// selectBatches returns the batches that selection names.
func (l *Ledger) selectBatches(selection api.JobSelection, caller string) (selected []*batch) {
	owner := cmp.Or(selection.Developer, caller)
	if owner == api.AllDevelopers {
		return slices.DeleteFunc(slices.Clone(l.Batches), func(b *batch) bool { return b.Name != selection.Batch })
	}
	if b := l.batchesByKey[batchKey{owner, selection.Batch}]; b != nil {
		return []*batch{b}
	}
	return nil
}

// getJobPaths maps the ID of each current job of batches to the greatest path among its entries.
func getJobPaths(batches []*batch) map[string]string {
	paths := map[string]string{}
	for _, b := range batches {
		for _, current := range b.Entries {
			paths[current.JobID] = max(paths[current.JobID], current.Path)
		}
	}
	return paths
}

// listRejections returns the entries with an error, sorted.
func listRejections(batches ...*batch) (rejections []api.Entry) {
	for _, b := range batches {
		for _, current := range b.Entries {
			if current.Error != "" {
				rejections = append(rejections, api.Entry{Path: current.Path, Error: current.Error})
			}
		}
	}
	slices.SortFunc(rejections, func(a, b api.Entry) int {
		return cmp.Or(strings.Compare(a.Path, b.Path), strings.Compare(a.Error, b.Error))
	})
	return slices.Compact(rejections)
}
