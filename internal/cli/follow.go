package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
)

// interruptedReportTimeout bounds the downloads for witnesses and timelines after an interrupt.
const interruptedReportTimeout = 10 * time.Second

// readBaseline gives output the reports of --baseline-batch.
func readBaseline(command *cobra.Command, output *reporter) error {
	if output.flags.baselineBatch.Batch == "" {
		return nil
	}
	cluster, err := openCluster(command)
	if err != nil {
		return err
	}
	defer cluster.Close()
	list, err := cluster.GetJobs(command.Context(), api.JobQuery{JobSelection: output.flags.baselineBatch})
	if err != nil {
		return fmt.Errorf("--baseline-batch: %w", err)
	}
	output.baseline = []report.Report{}
	for _, earlier := range omitReplacedJobs(io.Discard, list.Jobs, nil) {
		output.baseline = append(output.baseline, earlier.Report)
	}
	output.baselineName = render.FormatBaselineName(output.flags.baselineBatch.Batch, output.flags.baselineBatch.Developer, output.baseline)
	return nil
}

// followJobs updates the unfinished jobs of output until they are final. --timeout and --fail-fast
// stop them; an interrupt, which ends ctx, leaves them running.
func (c *connection) followJobs(ctx context.Context, output *reporter, origin jobOrigin) error {
	// Equal inputs of one batch share a job.
	indexesByID := map[string][]int{}
	for index, current := range output.getJobs() {
		if id := current.Report.JobID; id != "" && !current.IsFinal() {
			indexesByID[id] = append(indexesByID[id], index)
		}
	}
	jobIDs, canStream := slices.Sorted(maps.Keys(indexesByID)), output.canStream()
	observe := func(current api.Job) {
		for _, index := range indexesByID[current.Report.JobID] {
			output.observeJob(index, current)
		}
		if canStream && current.IsFinal() {
			output.streamReports(ctx, origin)
		}
	}
	go c.warnWithoutWorkers(output.runContext, output)
	err := c.WaitForJobs(output.runContext, jobIDs, observe)
	if cause := context.Cause(output.runContext); err != nil && errors.Is(cause, errStopped) {
		var list api.JobList
		list, err = c.Stop(ctx, api.JobSelection{JobIDs: jobIDs}, cause.Error())
		if api.HasCode(err, api.Forbidden) {
			list, err = c.stopOwnJobs(ctx, jobIDs, cause.Error())
		}
		if err == nil {
			for _, current := range list.Jobs {
				observe(current)
			}
			c.printNextCommand(output, report.Incomplete, "to continue the stopped jobs: crashcut resume")
			c.printNextCommand(output, "", "the jobs of other developers keep running. To follow them again: crashcut wait")
		}
	}
	if err != nil {
		c.printNextCommand(output, "", "detached; the jobs keep running. To follow them again: crashcut wait")
	}
	if ctx.Err() != nil {
		return withExitStatus(exitIncomplete, nil)
	}
	return err
}

// stopOwnJobs stops those of jobIDs that belong to the caller, and returns the present state of all.
func (c *connection) stopOwnJobs(ctx context.Context, jobIDs []string, reason string) (api.JobList, error) {
	query := api.JobQuery{JobSelection: api.JobSelection{JobIDs: jobIDs}}
	list, err := c.GetJobs(ctx, query)
	var ownIDs []string
	for _, current := range list.Jobs {
		if current.Developer == c.Credential.GetIdentity().Name {
			ownIDs = append(ownIDs, current.Report.JobID)
		}
	}
	if len(ownIDs) == 0 {
		return list, err
	}
	if _, err := c.Stop(ctx, api.JobSelection{JobIDs: ownIDs}, reason); err != nil {
		return list, err
	}
	return c.GetJobs(ctx, query)
}

// printNextCommand prints prefix and the arguments that select the jobs with the given status, or
// with no status given, those that are not final.
func (c *connection) printNextCommand(output *reporter, status report.Status, prefix string) {
	var arguments string
	for _, current := range output.getJobs() {
		switch isSelected := current.Report.Status == status || status == "" && !current.IsFinal(); {
		case !isSelected || current.Report.JobID == "":
		case current.Batch != "" && status == "" && render.EscapeText(current.Batch) == current.Batch: // An escaped name selects no batch.
			arguments = " --batch " + render.QuoteArgument(current.Batch)
			if output.developerFlag != "" {
				arguments += " --developer " + render.QuoteArgument(output.developerFlag)
			} else if current.Developer != "" && current.Developer != c.Credential.GetIdentity().Name {
				arguments += " --developer " + render.QuoteArgument(current.Developer)
			}
		default:
			arguments += " " + current.Report.JobID
		}
	}
	if arguments != "" {
		fmt.Fprintf(output, "crashcut: %s%s\n", prefix, arguments)
	}
}

// reportJobs follows the jobs of output if isWaiting, and then reports them.
func (c *connection) reportJobs(ctx context.Context, output *reporter, isWaiting bool) error {
	flags := formatOptionalFlag("config", c.configFlag)
	origin := jobOrigin{
		blobs: c, replayFlags: flags,
		describeWitnessCommand:  func(jobID string) string { return render.FormatDownloadCommand(jobID, flags...) },
		describeContinueCommand: func(jobID string) string { return render.FormatContinueCommand(jobID, flags...) },
	}
	if isWaiting {
		if err := c.followJobs(ctx, output, origin); err != nil {
			if output.addErrors(err); ctx.Err() == nil {
				return withExitStatus(output.status, nil)
			}
			// After an interrupt, the findings so far are still reported.
			reportContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), interruptedReportTimeout)
			defer cancel()
			return output.writeReports(reportContext, origin)
		}
	}
	return output.writeReports(ctx, origin)
}
