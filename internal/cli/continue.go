package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/submit"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/trace"
)

// defaultBudgetFactor multiplies a job's run budget if no flag sets a budget.
const defaultBudgetFactor = 64

func newContinueCommand() *cobra.Command {
	var budgets optionFlags
	var isDetached bool
	const short = "Evaluate the unexplorable states and further schedules of complete jobs with a higher budget"
	c := newJobCommand("continue JOB...", short, false, func(c *jobCommand, cluster *connection, output *reporter) error {
		if err := budgets.validateFlags(); err != nil {
			return err
		}
		list, err := cluster.GetJobs(c.Context(), api.JobQuery{JobSelection: c.selection})
		if err != nil {
			return err
		}
		list.Jobs = omitReplacedJobs(output, list.Jobs, c.selection.JobIDs)
		for index, earlier := range c.orderJobs(list) {
			switch r := earlier.Report; {
			case r.Status != report.Complete:
				fmt.Fprintf(output, "crashcut: job %s is %s; only a complete job is continued\n", r.JobID, r.Status)
			case len(r.Unexplorable) > 0 || r.Coverage.HasKind(trace.SelectionLimit):
				if list.Jobs[index], err = continueJob(c.Context(), cluster, earlier, budgets.Options); err != nil {
					return fmt.Errorf("job %s: %w", r.JobID, err)
				}
			}
			if isDetached {
				output.addErrors(printJobID(output.stdout, list.Jobs[index].Report.JobID))
			}
		}
		if isDetached {
			return withExitStatus(output.status, nil)
		}
		return c.reportList(cluster, output, list, true)
	})
	c.Long = "Submit a new job for each JOB that a budget has limited, and report all. It takes over what JOB has\n" +
		fmt.Sprintf("explored, and spreads the rest over the workers. Without a budget flag, the run budget grows %d times.", defaultBudgetFactor)
	budgets.addBudgetFlags(c.Command)
	c.reporting.addFlags(c.Command)
	c.reporting.addWaitingFlags(c.Command)
	addDetachFlag(c.Command, &isDetached)
	return c.Command
}

// raiseBudgets returns earlier with the budgets that requested sets.
func raiseBudgets(earlier, requested job.Options) (job.Options, error) {
	runBudget := cmp.Or(earlier.RunBudget, explore.DefaultRunBudget)
	if requested == (job.Options{}) {
		requested.RunBudget = defaultBudgetFactor * min(runBudget, math.MaxInt64/defaultBudgetFactor)
	}
	if requested.RunBudget != 0 && requested.RunBudget < earlier.RunBudget {
		return earlier, fmt.Errorf("--run-budget is %d; expected at least the job's %d", requested.RunBudget, earlier.RunBudget)
	}
	earlier.RunBudget = cmp.Or(requested.RunBudget, earlier.RunBudget)
	earlier.TallyBudget = cmp.Or(requested.TallyBudget, earlier.TallyBudget)
	earlier.StateBudget = cmp.Or(requested.StateBudget, earlier.StateBudget)
	return earlier, nil
}

func continueJob(ctx context.Context, cluster *connection, earlier api.Job, requested job.Options) (api.Job, error) {
	spec, name := earlier.Spec, earlier.Report.Name
	err := version.RequireEngine(cmp.Or(earlier.Report.Configuration.EngineVersion, version.Engine))
	if err != nil {
		return api.Job{}, err
	}
	if spec.Options, err = raiseBudgets(spec.Options, requested); err != nil {
		return api.Job{}, err
	}
	continuation, err := analysis.BuildContinuation(earlier.Report.Summary, func(hash digest.Hash) ([]byte, error) {
		path, err := cluster.GetBlobPath(ctx, hash)
		if err != nil {
			return nil, err
		}
		return os.ReadFile(path)
	})
	switch spec.Continuation = (digest.Hash{}); {
	case err != nil:
		return api.Job{}, err
	case continuation != nil:
		spec.Continuation = digest.HashBytes(continuation)
		if err := cluster.UploadBlob(ctx, spec.Continuation, submit.Blob{Content: continuation}); err != nil {
			return api.Job{}, err
		}
	case requested == (job.Options{}) && !earlier.Report.Coverage.HasKind(trace.SelectionLimit) &&
		!slices.ContainsFunc(earlier.Report.Unexplorable, report.Unexplorable.NamesRunBudget):
		return api.Job{}, fmt.Errorf("its states are unexplorable for the reason %q; pass the budget to raise", earlier.Report.Unexplorable[0].Reason)
	}
	results, err := cluster.Submit(ctx, "", []api.Submission{{Name: name, Spec: spec}})
	if err != nil {
		return api.Job{}, err
	}
	if results[0].Error != nil {
		return api.Job{}, results[0].Error
	}
	return api.Job{Report: report.Report{Name: name, JobID: results[0].JobID, Status: report.Queued}, Spec: spec}, nil
}
