package local

import (
	"slices"
	"strings"
	"sync"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// deduplicator runs one job for the inputs that differ only in the file name of their script, as long as that job passes.
// A finding needs a witness with the script's own name, so each input then gets its own job. It is safe for concurrent use.
type deduplicator struct {
	pool *Pool
	// waiters has a goroutine for each input that waits for the job of an equal one.
	waiters sync.WaitGroup

	mutex      sync.Mutex
	candidates map[candidateKey][]candidate
}

// candidateKey is equal for equal inputs, and costs nothing to compute. Its spec has no trace.
type candidateKey struct {
	spec job.Spec
	cost int64
}

type candidate struct {
	spec job.Spec
	// getIdentity returns the zero hash for an input that equals no other.
	getIdentity func() (scriptName string, hash digest.Hash)
}

func newCandidate(prepared input.Job) candidate {
	hashWithoutName := trace.HashWithoutName
	if prepared.Spec.IsScript {
		hashWithoutName = recording.HashWithoutName
	}
	return candidate{prepared.Spec, sync.OnceValues(func() (string, digest.Hash) {
		name, hash, _ := hashWithoutName(prepared.TracePath) // The input's own job reports an error.
		return name, hash
	})}
}

// findOriginal returns the first candidate that equals added, which may be added itself.
func (d *deduplicator) findOriginal(added candidate, cost int64) candidate {
	key := candidateKey{added.spec, cost}
	key.spec.Trace = digest.Hash{}
	d.mutex.Lock()
	earlier := d.candidates[key]
	d.candidates[key] = append(earlier, added)
	d.mutex.Unlock()
	if len(earlier) == 0 || !added.spec.IsHermetic() {
		return added
	}
	_, hash := added.getIdentity()
	for _, other := range earlier {
		if _, otherHash := other.getIdentity(); otherHash == hash && !hash.IsZero() {
			return other
		}
	}
	return added
}

// addJob is Pool.Add. The caller must wait for d.waiters before it calls Pool.Wait.
func (d *deduplicator) addJob(prepared input.Job, observe func(report.Report)) {
	added := newCandidate(prepared)
	original := d.findOriginal(added, prepared.Cost)
	if original.spec == added.spec {
		d.pool.Add(added.spec, prepared.Cost, observe)
		return
	}
	observe(report.Report{Status: report.Queued})
	decisions, isDecided := make(chan report.Report, 1), false
	d.pool.Add(original.spec, prepared.Cost, func(current report.Report) {
		if !isDecided && (current.Status.IsFinal() || !hasOnlyPasses(current)) {
			isDecided = true
			decisions <- current
		}
	})
	d.waiters.Go(func() {
		decision := <-decisions
		if decision.Status != report.Complete || !hasOnlyPasses(decision) {
			d.pool.Add(added.spec, prepared.Cost, observe)
			return
		}
		originalName, _ := original.getIdentity()
		name, _ := added.getIdentity()
		observe(renameScript(decision, originalName, name))
	})
}

func hasOnlyPasses(current report.Report) bool {
	return len(current.Findings)+len(current.LatentFindings)+len(current.Unexplorable) == 0
}

// renameScript returns the report of a passed job for the same script under newName. Only its coverage and assertions name the script.
func renameScript(passed report.Report, oldName, newName string) report.Report {
	sources := slices.Clone(passed.Configuration.AssertionSources)
	for index, source := range sources {
		if line, isInScript := strings.CutPrefix(source, oldName+":"); isInScript {
			sources[index] = newName + ":" + line
		}
	}
	passed.Configuration.AssertionSources = sources
	entries := passed.Coverage
	passed.Coverage, passed.Recording, passed.Statistics = nil, nil, report.Statistics{}
	for _, entry := range entries {
		entry.Text, entry.Items = strings.ReplaceAll(entry.Text, oldName+":", newName+":"), slices.Clone(entry.Items)
		for index, item := range entry.Items {
			entry.Items[index] = strings.ReplaceAll(" "+item, " "+oldName+":", " "+newName+":")[1:]
		}
		passed.AddCoverage(entry)
	}
	return passed
}
