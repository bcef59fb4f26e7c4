package cli

import (
	"fmt"
	"io"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

type batchKey struct{ developer, name string }

func getBatchKey(current api.Job) batchKey { return batchKey{current.Developer, current.Batch} }

// estimateBatchEnds has an element for each batch of jobs that is unfinished and has made progress.
func estimateBatchEnds(jobs []api.Job, now time.Time) map[batchKey]time.Time {
	batches, ends := map[batchKey][]api.Job{}, map[batchKey]time.Time{}
	for _, current := range jobs {
		batches[getBatchKey(current)] = append(batches[getBatchKey(current)], current)
	}
	for key, batch := range batches {
		if remaining := estimateRemainingTime(batch, now); key.name != "" && remaining > 0 {
			ends[key] = now.Add(remaining).Round(time.Second)
		}
	}
	return ends
}

// estimateRemainingTime extrapolates the rate at which jobs have ended since the oldest unfinished one was submitted.
// Their durations are heavy-tailed, so it adds the time that the running ones have already had. It returns 0 without a rate.
func estimateRemainingTime(jobs []api.Job, now time.Time) time.Duration {
	start := now
	var unfinishedCount, finishedCount, unfinishedSeconds, finishedSeconds float64
	for _, current := range jobs {
		if !current.IsFinal() && current.SubmittedAt.Before(start) {
			start = current.SubmittedAt
		}
	}
	for _, current := range jobs {
		if seconds := current.Report.Statistics.CPUSeconds; !current.IsFinal() {
			unfinishedCount, unfinishedSeconds = unfinishedCount+1, unfinishedSeconds+seconds
		} else if current.FinishedAt.After(start) && seconds > 0 {
			finishedCount, finishedSeconds = finishedCount+1, finishedSeconds+seconds
		}
	}
	if finishedCount == 0 {
		return 0
	}
	factor := unfinishedCount/finishedCount + unfinishedSeconds/(unfinishedSeconds+finishedSeconds)
	return time.Duration(factor * float64(now.Sub(start)))
}

// printBatchEnds prints ends in the order of jobs, and empties it.
func printBatchEnds(output io.Writer, jobs []api.Job, ends map[batchKey]time.Time) {
	for _, current := range jobs {
		if end, exists := ends[getBatchKey(current)]; exists {
			delete(ends, getBatchKey(current))
			fmt.Fprintf(output, "crashcut: the batch %q is estimated to end in %s, at %s\n",
				current.Batch, max(time.Until(end).Round(time.Second), time.Second), end.Format(time.TimeOnly))
		}
	}
}
