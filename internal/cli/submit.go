package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/api"
	"lakemoor.example/crashcut/internal/client"
	"lakemoor.example/crashcut/internal/coalesce"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/report"
)

func newSubmitCommand() *cobra.Command {
	var (
		inputs     inputFlags
		options    optionFlags
		reporting  reportFlags
		batch      string
		isDetached bool
	)
	command := &cobra.Command{
		Use:   "submit INPUT...",
		Short: "Judge every crash state on the cluster",
		Long: "Submit one job per INPUT, follow their progress and report them. Interrupting only detaches.\n" +
			"An INPUT is a .star workload, which is recorded first, a .trace file, or a directory of them.",
		Example: "  crashcut submit traces/ --batch nightly-0106 --baseline-batch nightly-0105",
		Args:    requireArguments(1, -1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := cmp.Or(inputs.validateFlags(), options.validateFlags()); err != nil {
				return err
			}
			return runWithCluster(command, reporting, func(cluster *connection, output *reporter) error {
				directory, err := cluster.getDirectory()
				if err != nil {
					return err
				}
				sources, failures := inputs.listSources(command, arguments)
				output.addErrors(failures...)
				output.startProgress(len(sources), !isDetached)
				s := submitter{cluster: cluster, output: output, batch: batch, preparer: newPreparer(inputs, options, directory, output),
					queue: cluster.client.NewSubmissionQueue(command.Context(), batch)}
				s.submitSources(sources, inputs.parallelism, isDetached)
				if !isDetached {
					return cluster.reportJobs(command.Context(), output, inputs.targetPath, true)
				}
				if command.Context().Err() != nil {
					output.addErrors(withExitStatus(exitIncomplete, errors.New("interrupted; not all inputs may have been submitted")))
				}
				return withExitStatus(output.status, nil)
			})
		},
	}
	addConfigFlag(command)
	inputs.addFlags(command)
	options.addFlags(command)
	reporting.addFlags(command)
	reporting.addWaitingFlags(command)
	command.Flags().StringVar(&batch, "batch", "", "`NAME` for these jobs; repeating a submission under it makes no second job")
	addDetachFlag(command, &isDetached)
	return command
}

// addDetachFlag adds --detach, which excludes the flags that need the jobs' results.
func addDetachFlag(command *cobra.Command, isDetached *bool) {
	command.Flags().BoolVar(isDetached, "detach", false, "print only one job ID per line, once each is durable")
	for _, name := range []string{"witness-directory", "junit", "html", "timeout", "fail-fast"} {
		command.MarkFlagsMutuallyExclusive("detach", name)
	}
}

// submitter uploads and submits each source as soon as its trace exists.
type submitter struct {
	cluster  *connection
	output   *reporter
	preparer input.Preparer
	batch    string
	queue    *coalesce.Queue[api.Submission, api.SubmitResult]
}

// submitSources prints, if printsIDs, each job ID once the sources before it have their results.
func (s submitter) submitSources(sources []input.Source, parallelism int, printsIDs bool) {
	// After one source has found the service unreachable, the others need not wait for their own timeouts.
	uploadContext, abortUploads := context.WithCancelCause(s.output.runContext)
	defer abortUploads(nil)
	upload := newOncePerHash(func(hash job.Hash, path string) error { return s.cluster.uploadFile(uploadContext, hash, path) })
	results := make([]chan string, len(sources))
	for index := range results {
		results[index] = make(chan string, 1)
	}
	var printer sync.WaitGroup
	defer printer.Wait()
	printer.Go(func() {
		for _, result := range results {
			if jobID := <-result; jobID != "" && printsIDs {
				fmt.Fprintln(s.output.stdout, jobID)
			}
		}
	})
	reportResult := func(index int, source input.Source, submitted api.Job, err error) {
		if api.HasCode(err, api.Unavailable) || api.HasCode(err, api.Forbidden) {
			abortUploads(fmt.Errorf("not submitted: %w", api.ToError(err)))
		}
		if err != nil {
			s.output.rejectInput(index, source.Name, input.NameFile(source.Path, err))
		} else {
			s.output.observeJob(index, submitted)
		}
		results[index] <- submitted.Report.JobID
	}
	var submissions errgroup.Group
	submissions.SetLimit(client.SubmissionWindow)
	input.ProcessSources(sources, parallelism, func(index int, source input.Source) {
		prepared, err := s.preparer.Prepare(uploadContext, source)
		if err == nil {
			prepared.Spec.Trace, err = job.HashFile(prepared.TracePath)
		}
		if err != nil {
			reportResult(index, source, api.Job{}, err)
			return
		}
		submissions.Go(func() error {
			submitted, err := s.submitJob(uploadContext, source.Name, prepared, upload)
			reportResult(index, source, submitted, err)
			return nil
		})
	})
	_ = submissions.Wait() // No function returns an error.
}

// submitJob uploads the files of prepared under uploadContext, and submits it.
func (s submitter) submitJob(uploadContext context.Context, name string, prepared input.Job, upload func(job.Hash, string) error) (api.Job, error) {
	spec := prepared.Spec
	for attempt := 1; ; attempt++ {
		// No job can start without the target, so the traces do not compete with it.
		var err error
		if prepared.TargetPath != "" {
			err = upload(spec.Target, prepared.TargetPath)
		}
		if err == nil {
			err = upload(spec.Trace, prepared.TracePath)
		}
		if err != nil {
			return api.Job{}, err
		}
		// --timeout and --fail-fast do not end this wait, so that they leave no job whose ID is unknown.
		result, err := s.queue.ProcessItem(context.Background(), api.Submission{Name: name, Spec: spec, Cost: prepared.Cost})
		switch {
		case err != nil:
			return api.Job{}, err
		case result.Error == nil:
			return api.Job{Report: report.Report{Name: name, JobID: result.JobID, Status: report.Queued}, Spec: spec, Batch: s.batch}, nil
		case result.Error.Code != api.MissingBlob || attempt > 1:
			return api.Job{}, result.Error
		}
		// A storage node lost a blob between its upload and the submission.
		upload = func(hash job.Hash, path string) error { return s.cluster.uploadFile(uploadContext, hash, path) }
	}
}
