package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
)

// runWithCluster calls run with the command's cluster and reporter, and closes both.
func runWithCluster(command *cobra.Command, flags reportFlags, run func(*connection, *reporter) error) error {
	cluster, err := openCluster(command)
	if err != nil {
		return err
	}
	defer cluster.Close()
	output, err := newReporter(command, flags)
	if err != nil {
		return err
	}
	defer output.endRun()
	return run(cluster, output)
}

// jobCommand is a command whose arguments and flags select jobs.
type jobCommand struct {
	*cobra.Command
	selection api.JobSelection
	reporting reportFlags
}

// newJobCommand returns a command that calls run. With isSelectionOptional, no selection means all of
// the developer's jobs.
func newJobCommand(use, short string, isSelectionOptional bool, run func(*jobCommand, *connection, *reporter) error) *jobCommand {
	c := &jobCommand{Command: &cobra.Command{Use: use, Short: short, ValidArgsFunction: cobra.NoFileCompletions}}
	c.RunE = func(command *cobra.Command, arguments []string) error {
		if c.selection.JobIDs = arguments; len(arguments) == 0 && c.selection.Batch == "" && !isSelectionOptional {
			return errors.New("no job is selected: pass job IDs or --batch NAME")
		}
		return runWithCluster(command, c.reporting, func(cluster *connection, output *reporter) error { return run(c, cluster, output) })
	}
	addConfigFlag(c.Command)
	c.Flags().StringVar(&c.selection.Batch, "batch", "", "select the jobs of the batch `NAME`")
	c.Flags().StringVar(&c.selection.Developer, "developer", "", "the owner of --batch, by `NAME`, or * for all (default: you)")
	return c
}

func newStatusCommand() *cobra.Command {
	c := newJobCommand("status [JOB...]", "List jobs with their status and progress", true, func(c *jobCommand, cluster *connection, _ *reporter) error {
		list, err := cluster.GetJobs(c.Context(), api.JobQuery{
			JobSelection: c.selection, OmitFindings: !c.reporting.isJSON, IncludesCosts: true, AcceptsReplacedBatch: true,
		})
		if err != nil {
			return err
		}
		for _, rejection := range list.Rejections {
			printError(c.ErrOrStderr(), c.describeRejection(rejection))
		}
		return c.printStatuses(c.orderJobs(list))
	})
	c.Flags().BoolVar(&c.reporting.isJSON, "json", false, "print one JSON object per job per line")
	return c.Command
}

func newCancelCommand() *cobra.Command {
	c := newJobCommand("cancel JOB...", "Stop jobs; their findings and counts so far are kept", false, func(c *jobCommand, cluster *connection, _ *reporter) error {
		list, err := cluster.Cancel(c.Context(), c.selection)
		if err != nil {
			return err
		}
		return c.printStatuses(c.orderJobs(list))
	})
	c.Flags().BoolVar(&c.reporting.isJSON, "json", false, "print one JSON object per job per line")
	return c.Command
}

// newReportAction returns the action that reports the selected jobs, after their end if shouldWait.
func newReportAction(shouldWait bool) func(*jobCommand, *connection, *reporter) error {
	return func(c *jobCommand, cluster *connection, output *reporter) error {
		list, err := cluster.GetJobs(c.Context(), api.JobQuery{JobSelection: c.selection})
		if err != nil {
			return err
		}
		return c.reportList(cluster, output, list, shouldWait)
	}
}

func newReportCommand() *cobra.Command {
	c := newJobCommand("report JOB...", "Report jobs as they are now", false, newReportAction(false))
	c.reporting.addFlags(c.Command)
	return c.Command
}

func newWaitCommand() *cobra.Command {
	c := newJobCommand("wait JOB...", "Follow jobs until they end, and report them", false, newReportAction(true))
	c.reporting.addFlags(c.Command)
	c.reporting.addWaitingFlags(c.Command)
	return c.Command
}

func newResumeCommand() *cobra.Command {
	var isDetached bool
	c := newJobCommand("resume JOB...", "Continue incomplete or cancelled jobs, and report them", false, func(c *jobCommand, cluster *connection, output *reporter) error {
		list, err := cluster.Resume(c.Context(), c.selection)
		if err != nil {
			return err
		}
		if !isDetached {
			return c.reportList(cluster, output, list, true)
		}
		for _, current := range c.orderJobs(list) {
			output.addErrors(printJobID(output.stdout, current.Report.JobID))
		}
		return withExitStatus(output.status, nil)
	})
	c.reporting.addFlags(c.Command)
	c.reporting.addWaitingFlags(c.Command)
	addDetachFlag(c.Command, &isDetached)
	return c.Command
}

// orderJobs sorts a batch by name, since its jobs were submitted concurrently.
func (c *jobCommand) orderJobs(list api.JobList) []api.Job {
	if c.selection.Batch != "" && len(c.selection.JobIDs) == 0 {
		slices.SortStableFunc(list.Jobs, func(a, b api.Job) int { return strings.Compare(a.Report.Name, b.Report.Name) })
	}
	return list.Jobs
}

func (c *jobCommand) reportList(cluster *connection, output *reporter, list api.JobList, isWaiting bool) error {
	list.Jobs = omitReplacedJobs(output, list.Jobs, c.selection.JobIDs)
	for _, rejection := range list.Rejections {
		output.addRejection(rejection.Path, c.describeRejection(rejection))
	}
	output.startProgress(len(list.Jobs), isWaiting)
	for index, current := range c.orderJobs(list) {
		output.observeJob(index, current)
	}
	return cluster.reportJobs(c.Context(), output, isWaiting)
}

func (c *jobCommand) describeRejection(rejection api.Entry) error {
	return withExitStatus(exitIncomplete, fmt.Errorf(
		"the batch has no job for the input %q: %s. Submit it again with the same flags, or run: crashcut remove --batch %s %s",
		rejection.Path, rejection.Error, render.QuoteArgument(c.selection.Batch), render.QuoteArgument(rejection.Path)))
}

type jsonStatus struct {
	report.Report
	ReplacedBy        string    `json:"replaced_by,omitempty"`
	EstimatedBatchEnd time.Time `json:"estimated_batch_end,omitzero"`
}

func (c *jobCommand) printStatuses(jobs []api.Job) error {
	output := c.OutOrStdout()
	var ends map[batchKey]time.Time
	if len(c.selection.JobIDs) == 0 { // Only then does jobs have whole batches.
		ends = estimateBatchEnds(jobs, time.Now())
	}
	if c.reporting.isJSON {
		var failures error
		for _, current := range jobs {
			failures = errors.Join(failures, json.NewEncoder(output).Encode(jsonStatus{current.Report, current.ReplacedBy, ends[getBatchKey(current)]}))
		}
		return failures
	}
	defer printBatchEnds(c.ErrOrStderr(), jobs, ends)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "JOB\tNAME\tBATCH\tSTATUS\tAGE\tSTATES\tPROCESSED\tFINDINGS\tLABEL")
	for _, current := range jobs {
		states, status := current.Report.States, string(current.Report.Status)
		if current.ReplacedBy == api.Removed || current.ReplacedBy == api.Unlisted {
			status += "," + current.ReplacedBy
		} else if current.ReplacedBy != "" {
			status += ",replaced"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%s\n", current.Report.JobID,
			render.EscapeText(current.Report.Name), render.EscapeText(current.Batch),
			status, time.Since(current.SubmittedAt).Round(time.Second), render.FormatCount(states.Total),
			render.FormatShare(current.Report.GetProgress()), current.FindingCount,
			render.EscapeText(current.Report.Configuration.Label))
	}
	return table.Flush()
}
