package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/submit"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
)

// interruptedCommitTimeout bounds the commit of a manifest after an interrupt.
const interruptedCommitTimeout = 3 * time.Second

func newSubmitCommand() *cobra.Command {
	var (
		inputs      inputFlags
		options     optionFlags
		reporting   reportFlags
		environment environmentFlags
		batch, root string
		priority    string
		isDetached  bool
		attributes  api.JobAttributes
	)
	command := &cobra.Command{
		Use:   "submit INPUT...",
		Short: "Judge every crash state on the cluster",
		Long: "Submit one job per INPUT, follow their progress and report them. Interrupting only detaches.\n" +
			"An INPUT is a .star workload, which a worker records, a .trace file, or a directory of them.",
		Example: "  crashcut submit traces/ --batch nightly-0106 --baseline-batch nightly-0105",
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := cmp.Or(inputs.validateFlags(), options.validateFlags(), environment.validateFlags()); err != nil {
				return err
			}
			if priority != "interactive" && priority != "batch" {
				return fmt.Errorf("--priority is %q, expected interactive or batch", priority)
			}
			defer runtime.KeepAlive(make([]byte, 24<<20)) // This untouched ballast spares a typical submission all garbage collections.
			return runWithCluster(command, reporting, func(cluster *connection, output *reporter) error {
				attributes.IsInteractive = priority == "interactive"
				cluster.JobAttributes = attributes
				cluster.StartConnecting(command.Context())
				directory, err := cluster.GetScratchDirectory()
				if err != nil {
					return err
				}
				sources, failures := inputs.listSources(command, arguments)
				s := sourceSubmitter{
					Submitter: cluster.NewSubmitter(command.Context(), ""), batch: batch, environment: &environment,
					output: output, preparer: newPreparer(command, inputs, options, directory, output),
				}
				s.preparer.ReadsOnlyHeaders = true
				if batch != "" {
					if s.manifest, err = newManifestBuilder(command.Context(), s.preparer, root, arguments); err != nil {
						return err
					}
					if sizeError := s.manifest.addArguments(arguments, sources, failures, inputs); sizeError != nil {
						err := s.manifest.commitRejections(command.Context(), s.Submitter, batch, sizeError)
						return withExitStatus(exitBadInput, errors.Join(sizeError, err))
					}
				}
				output.rejectArguments(failures)
				output.startSources(sources, !isDetached)
				s.submitSources(command.Context(), sources, inputs.parallelism, isDetached)
				if !isDetached {
					return cluster.reportJobs(command.Context(), output, true)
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
	inputs.addSuiteFlag(command)
	options.addFlags(command)
	environment.addFlags(command)
	reporting.addFlags(command)
	reporting.addWaitingFlags(command)
	command.Flags().StringVar(&batch, "batch", "", "`NAME` for these jobs; repeating a submission under it makes no second job")
	command.Flags().StringVar(&root, "root", "", "identify the inputs of --batch by their paths below `DIR`, instead of their absolute paths")
	command.Flags().StringVar(&attributes.Label, "label", "", "`TEXT` that names the build in reports, such as its commit")
	command.Flags().StringVar(&priority, "priority", "batch",
		"`CLASS` of the jobs: batch, or interactive to get up to half of the slots within a second")
	command.Flags().BoolVar(&attributes.VerifiesResults, "verify-results", false, "evaluate every work unit twice, on two workers if there are two; implies --disable-reuse")
	command.Flags().BoolVar(&attributes.DisablesReuse, "disable-reuse", false, "evaluate each job again, even if an equal one has a result")
	addDetachFlag(command, &isDetached)
	return command
}

// addDetachFlag adds --detach, which excludes the flags that need the jobs' results.
func addDetachFlag(command *cobra.Command, isDetached *bool) {
	command.Flags().BoolVar(isDetached, "detach", false, "print only one job ID per line, once each is durable")
	for _, name := range []string{"witness-directory", "junit", "html", "timeout", "fail-fast", "fail-on", "require-complete"} {
		command.MarkFlagsMutuallyExclusive("detach", name)
	}
}

// printJobID names the job in its error, because the job exists whether or not its ID is written.
func printJobID(output io.Writer, jobID string) error {
	if _, err := fmt.Fprintln(output, jobID); err != nil {
		return fmt.Errorf("cannot print the job ID %s: %w", jobID, err)
	}
	return nil
}

// sourceSubmitter makes a job of each source, and reports the outcome.
type sourceSubmitter struct {
	*submit.Submitter
	output      *reporter
	preparer    input.Preparer
	batch       string
	environment *environmentFlags
	// manifest is nil without a batch. Each source is then submitted as soon as it is prepared.
	manifest *manifestBuilder
	// jobIDs receives one value per source, which is empty if it has no job.
	jobIDs []chan string
}

// submitSources prints, if printsIDs, each job ID once the sources before it have their results.
func (s *sourceSubmitter) submitSources(ctx context.Context, sources []input.Source, parallelism int, printsIDs bool) {
	for range sources {
		s.jobIDs = append(s.jobIDs, make(chan string, 1))
	}
	var printer sync.WaitGroup
	defer printer.Wait()
	printer.Go(func() {
		for _, result := range s.jobIDs {
			if jobID := <-result; jobID != "" && printsIDs {
				s.output.addErrors(printJobID(s.output.stdout, jobID))
			}
		}
	})
	// After one source has found the service unreachable, the others need not wait for their own timeouts.
	uploadContext, abortUploads := context.WithCancelCause(s.output.runContext)
	defer abortUploads(nil)
	jobs, failures := make([]submit.Job, len(sources)), make([]error, len(sources))
	uploaded := make(chan api.Submission, len(sources))
	startContext, stopStarting := context.WithCancel(uploadContext)
	go s.StartUploadedJobs(startContext, s.batch, uploaded)
	uploads := submit.NewWindow()
	input.ProcessSources(sources, parallelism, func(index int, source input.Source) {
		prepared, err := s.prepareJob(uploadContext, source)
		uploads.StartTask(source.Size, func() {
			if s.manifest == nil {
				err = s.submitJob(uploadContext, index, prepared, err)
			} else if err == nil {
				if err = s.UploadBlobs(uploadContext, prepared); err == nil {
					uploaded <- prepared.Submission
				}
			}
			if api.HasCode(err, api.Unavailable) || api.HasCode(err, api.Forbidden) {
				abortUploads(fmt.Errorf("not submitted: %w", api.ToError(err)))
			}
			jobs[index], failures[index] = prepared, err
		})
	})
	uploads.WaitForTasks()
	stopStarting()
	if s.manifest != nil {
		s.commitManifest(ctx, jobs, failures)
	}
}

func (s *sourceSubmitter) prepareJob(ctx context.Context, source input.Source) (submit.Job, error) {
	prepared, err := s.preparer.Prepare(ctx, source)
	if err == nil {
		prepared.Spec.Trace, err = digest.HashFile(prepared.TracePath)
	}
	submission := api.Submission{Name: source.Name, Spec: prepared.Spec, Cost: prepared.Cost}
	if err == nil && s.manifest != nil {
		submission.Entry = s.manifest.newEntry(source, nil)
		if source.IsTrace() {
			submission.Entry.Settings, err = input.HashRecordedSettings(source.Path, prepared.Spec.Options.Contract)
		}
	}
	result := submit.Job{Submission: submission, Trace: submit.Blob{Path: prepared.TracePath}, Target: submit.Blob{Path: prepared.Target.Path}}
	if err == nil && (prepared.Spec.HasChecker || prepared.Spec.Target.IsZero()) {
		err = s.environment.addEnvironment(&result, s.preparer.Directory)
	}
	return result, err
}

// submitJob submits the source with the given index, unless its preparation has returned err, and reports the result.
func (s *sourceSubmitter) submitJob(ctx context.Context, index int, prepared submit.Job, err error) error {
	var results []api.SubmitResult
	if err == nil {
		err = s.UploadBlobs(ctx, prepared)
	}
	if err == nil {
		results, err = s.SubmitJobs(ctx, prepared.Trace, prepared.Target, prepared.Submission)
	}
	if err != nil {
		s.reportFailure(index, err)
	} else {
		s.reportResult(index, prepared, results[0])
	}
	return err
}

// commitManifest submits the job or the failure of each source. It does so after an interrupt too, so that the batch
// cannot pass without the sources that the command has not reached.
func (s *sourceSubmitter) commitManifest(ctx context.Context, jobs []submit.Job, failures []error) {
	var indexes []int
	for index, source := range s.output.sources {
		// A trace that cannot be read has only the settings of the flags, so a valid one clears that entry.
		if failures[index] != nil || source.IsTrace() {
			s.manifest.Entries = append(s.manifest.Entries, s.manifest.newEntry(source, failures[index]))
		}
		s.manifest.removeFaultsEntries(source, jobs[index].Spec.Options.Contract)
		if failures[index] != nil {
			s.reportFailure(index, failures[index])
		} else {
			s.manifest.Jobs, indexes = append(s.manifest.Jobs, jobs[index]), append(indexes, index)
		}
	}
	s.manifest.appendFormerEntries(ctx, s.Submitter, s.batch)
	commitContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(interruptedCommitTimeout, cancel) })()
	results, err := s.SubmitManifest(commitContext, s.batch, s.manifest.Manifest)
	if err != nil {
		s.output.addErrors(fmt.Errorf("the batch %q may lack this submission: %w", s.batch, err))
		if isDefiniteRefusal(err) && s.manifest.commitRejections(commitContext, s.Submitter, s.batch, err) != nil {
			fmt.Fprintf(s.output, "crashcut: the batch %q has no record of this refusal, and can pass without these inputs\n", s.batch)
		}
		for _, index := range indexes {
			s.reportFailure(index, err)
		}
		return
	}
	existingCount := 0
	for position, index := range indexes {
		s.reportResult(index, jobs[index], results[position])
		if results[position].IsExisting {
			existingCount++
		}
	}
	if existingCount > 0 {
		fmt.Fprintf(s.output, "crashcut: the batch %q already had %s of this submission; no second job was made\n",
			s.batch, render.FormatQuantity(existingCount, "job"))
	}
}

func (s *sourceSubmitter) reportResult(index int, submitted submit.Job, result api.SubmitResult) {
	if result.Error != nil {
		s.reportFailure(index, result.Error)
		return
	}
	queued := report.Report{Name: submitted.Name, JobID: result.JobID, Status: report.Queued}
	s.output.observeJob(index, api.Job{Report: queued, Spec: submitted.Spec, Batch: s.batch})
	s.jobIDs[index] <- result.JobID
}

func (s *sourceSubmitter) reportFailure(index int, err error) {
	source := s.output.sources[index]
	s.output.rejectInput(index, source.Name, input.NameFile(source.Path, err))
	s.jobIDs[index] <- ""
}
