package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/submit"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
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
			"An INPUT is a .star workload, which a worker records, a .trace file, or a directory of them.",
		Example: "  crashcut submit traces/ --batch nightly-0106 --baseline-batch nightly-0105",
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := cmp.Or(inputs.validateFlags(), options.validateFlags()); err != nil {
				return err
			}
			defer runtime.KeepAlive(make([]byte, 24<<20)) // This untouched ballast spares a typical submission all garbage collections.
			return runWithCluster(command, reporting, func(cluster *connection, output *reporter) error {
				cluster.StartConnecting(command.Context())
				directory, err := cluster.GetScratchDirectory()
				if err != nil {
					return err
				}
				sources, failures := inputs.listSources(command, arguments)
				if batch != "" && len(sources) > maximumDeclarationCount {
					return withExitStatus(exitBadInput, fmt.Errorf("a submit with --batch takes at most %d inputs, got %d", maximumDeclarationCount, len(sources)))
				}
				output.rejectArguments(failures)
				output.startSources(sources, !isDetached)
				s := sourceSubmitter{
					Submitter: cluster.NewSubmitter(command.Context(), batch),
					cluster:   cluster, relativePaths: hashRelativePaths(sources, failures),
					output: output, batch: batch, preparer: newPreparer(command, inputs, options, directory, output),
				}
				s.preparer.ReadsOnlyHeaders = true
				s.submitSources(sources, inputs.parallelism, isDetached)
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

// printJobID names the job in its error, because the job exists whether or not its ID is written.
func printJobID(output io.Writer, jobID string) error {
	if _, err := fmt.Fprintln(output, jobID); err != nil {
		return fmt.Errorf("cannot print the job ID %s: %w", jobID, err)
	}
	return nil
}

// sourceSubmitter submits each source as soon as it is prepared, and reports the outcome.
type sourceSubmitter struct {
	*submit.Submitter
	cluster  *connection
	output   *reporter
	preparer input.Preparer
	batch    string
	// relativePaths is the result of hashRelativePaths for all arguments.
	relativePaths map[string]digest.Hash
	// existingCount is the number of sources whose job an earlier command had submitted.
	existingCount atomic.Int64
}

// submitSources prints, if printsIDs, each job ID once the sources before it have their results.
func (s *sourceSubmitter) submitSources(sources []input.Source, parallelism int, printsIDs bool) {
	// After one source has found the service unreachable, the others need not wait for their own timeouts.
	uploadContext, abortUploads := context.WithCancelCause(s.output.runContext)
	defer abortUploads(nil)
	if err := s.declareInputs(uploadContext, sources); err != nil {
		abortUploads(fmt.Errorf("not submitted: %w", err))
	}
	results := make([]chan string, len(sources))
	for index := range results {
		results[index] = make(chan string, 1)
	}
	var printer sync.WaitGroup
	defer printer.Wait()
	printer.Go(func() {
		for _, result := range results {
			if jobID := <-result; jobID != "" && printsIDs {
				s.output.addErrors(printJobID(s.output.stdout, jobID))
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
	submissions.SetLimit(submit.WindowSize)
	input.ProcessSources(sources, parallelism, func(index int, source input.Source) {
		prepared, err := s.preparer.Prepare(uploadContext, source)
		if err == nil {
			prepared.Spec.Trace, err = digest.HashFile(prepared.TracePath)
		}
		if err != nil {
			reportResult(index, source, api.Job{}, err)
			return
		}
		submissions.Go(func() error {
			submitted, err := s.submitJob(uploadContext, source, prepared)
			reportResult(index, source, submitted, err)
			return nil
		})
	})
	_ = submissions.Wait() // No function returns an error.
	if count := int(s.existingCount.Load()); count > 0 {
		fmt.Fprintf(s.output, "crashcut: the batch %q already had %s of this submission; no second job was made\n",
			s.batch, render.FormatQuantity(count, "job"))
	}
}

// maximumDeclarationCount bounds the ledger's memory for one command, because no admission limit applies to declarations.
const maximumDeclarationCount = 50_000

// declareInputs precedes all submissions, so that the batch cannot pass without a source that is invalid or refused,
// or that the command does not reach.
func (s *sourceSubmitter) declareInputs(ctx context.Context, sources []input.Source) error {
	if s.batch == "" {
		return nil
	}
	inputs := make([]api.DeclaredInput, len(sources))
	for index, source := range sources {
		path, err := filepath.Abs(source.Path)
		if err != nil {
			return err
		}
		inputs[index] = api.DeclaredInput{Name: source.Name, Path: digest.HashBytes([]byte(path)), FlagSettings: s.preparer.HashFlagSettings(source)}
	}
	if err := s.cluster.DeclareInputs(ctx, s.batch, inputs); err != nil {
		return err
	}
	return s.declareSiblings(ctx)
}

// submitJob uploads the files of prepared under uploadContext, and submits it.
func (s *sourceSubmitter) submitJob(uploadContext context.Context, source input.Source, prepared input.Job) (api.Job, error) {
	name := source.Name
	identity, err := s.identifyInput(uploadContext, source, prepared)
	if err != nil {
		return api.Job{}, err
	}
	results, err := s.SubmitJobs(uploadContext, submit.Blob{Path: prepared.TracePath}, submit.Blob{Path: prepared.TargetPath},
		api.Submission{Name: name, Spec: prepared.Spec, Cost: prepared.Cost, Input: identity})
	switch {
	case err != nil:
		return api.Job{}, err
	case results[0].Error != nil:
		return api.Job{}, results[0].Error
	case results[0].IsExisting:
		s.existingCount.Add(1)
	}
	return api.Job{Report: report.Report{Name: name, JobID: results[0].JobID, Status: report.Queued}, Spec: prepared.Spec, Batch: s.batch}, nil
}

// identifyInput returns the zero Input without a batch, in which alone a job can be replaced.
func (s *sourceSubmitter) identifyInput(ctx context.Context, source input.Source, prepared input.Job) (api.Input, error) {
	if s.batch == "" {
		return api.Input{}, nil
	}
	path, pathError := filepath.Abs(source.Path)
	identity, err := s.preparer.IdentifySource(ctx, source, prepared.Spec)
	return api.Input{
		Path: digest.HashBytes([]byte(path)), RelativePath: s.relativePaths[path],
		Settings: identity.Settings, FormerSettings: identity.FormerSettings, CheckHash: identity.CheckHash,
	}, cmp.Or(pathError, err)
}
