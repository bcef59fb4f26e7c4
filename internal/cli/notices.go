package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
)

const workerCheckInterval = 5 * time.Second

// omitReplacedJobs removes from jobs those that a later submission has replaced, unless selectedIDs names them.
func omitReplacedJobs(stderr io.Writer, jobs []api.Job, selectedIDs []string) []api.Job {
	return slices.DeleteFunc(jobs, func(current api.Job) bool {
		isOmitted := current.ReplacedBy != "" && !slices.Contains(selectedIDs, current.Report.JobID)
		if isOmitted && (current.FindingCount > 0 || current.Report.Status != report.Complete) {
			reason := "job " + current.ReplacedBy + " has replaced it"
			if current.ReplacedBy == api.Removed {
				reason = "its input was removed from the batch"
			}
			fmt.Fprintf(stderr, "crashcut: job %s of %s is omitted, because %s\n",
				current.Report.JobID, render.EscapeText(current.Report.Name), reason)
		}
		return isOmitted
	})
}

// warnWithoutWorkers prints why jobs cannot advance whenever the cluster is left without an active worker, until ctx ends.
func (c *connection) warnWithoutWorkers(ctx context.Context, stderr io.Writer) {
	for hasWarned := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(workerCheckInterval):
		}
		nodes, err := c.ListNodes(ctx)
		isStalled := err == nil && !slices.ContainsFunc(nodes.Workers, func(w api.Worker) bool { return w.State == api.WorkerActive })
		if isStalled && !hasWarned {
			cause := "none is connected"
			if len(nodes.Workers) > 0 {
				first := nodes.Workers[0]
				cause = strings.TrimSuffix(fmt.Sprintf("%s is %s: %s", first.Name, first.State, first.Fault), ": ")
			}
			fmt.Fprintf(stderr, "crashcut: waiting for a worker; %s\n", render.EscapeText(cause))
		}
		hasWarned = isStalled
	}
}
