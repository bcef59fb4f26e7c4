package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
)

// reportFlags are the flags of the commands that print reports.
type reportFlags struct {
	isJSON, isQuiet, failsFast, hasDetails                         bool
	gate                                                           render.Gate
	witnessDirectory, junitPath, htmlPath, risksPath, baselinePath string
	baselineBatch                                                  api.JobSelection
	timeout                                                        time.Duration
}

func (f *reportFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&f.isJSON, "json", false, "print one JSON object per job per line")
	flags.BoolVarP(&f.isQuiet, "quiet", "q", false, "show no progress")
	flags.BoolVar(&f.hasDetails, "details", false, "print every finding of every job, instead of each cause once")
	flags.StringSliceVar(&f.gate.FailOn, "fail-on", nil,
		"`new`: exit with 1 only for a finding that the baseline does not have; latent: also for a latent finding")
	flags.BoolVar(&f.gate.RequiresComplete, "require-complete", false, "exit with 3 if a job is BOUNDED")
	flags.StringVar(&f.witnessDirectory, "witness-directory", "", "write NAME.FINDING_ID.witness for each finding to `DIR`")
	flags.StringVar(&f.junitPath, "junit", "", "also write JUnit XML to `FILE`")
	flags.StringVar(&f.htmlPath, "html", "", "also write a self-contained web page with timelines to `FILE`")
	flags.StringVar(&f.risksPath, "accepted-risks", "", "`FILE` of orderings to assume, one 'RULE YYYY-MM-DD REASON' per line")
	flags.StringVar(&f.baselinePath, "baseline", "", "mark findings as new, known or fixed against the --json output in `FILE`")
	if flags.Lookup("config") != nil {
		flags.StringVar(&f.baselineBatch.Batch, "baseline-batch", "", "the same against the earlier batch `NAME`")
		flags.StringVar(&f.baselineBatch.Developer, "baseline-developer", "", "the owner of --baseline-batch, by `NAME` (default: you)")
		command.MarkFlagsMutuallyExclusive("baseline", "baseline-batch")
	}
}

// addWaitingFlags adds the flags of the commands that wait for jobs.
func (f *reportFlags) addWaitingFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.DurationVar(&f.timeout, "timeout", 0, "stop unfinished jobs as incomplete after `DURATION`, such as 90s or 10m")
	flags.BoolVar(&f.failsFast, "fail-fast", false, "stop unfinished jobs as incomplete at the first finding that is not an accepted risk")
}

// errStopped is in the chain of the cause with which --timeout and --fail-fast end a run.
var errStopped = errors.New("stopped early")

// reporter collects the jobs of one command, local or remote, and reports them. Its methods are
// safe for concurrent use.
type reporter struct {
	flags          reportFlags
	stdout, stderr io.Writer
	risks          triage.Risks
	// title names the command and its first arguments.
	title string
	// developerFlag is the value of --developer, or empty.
	developerFlag string
	// baseline is nil if there is no earlier batch.
	baseline     []report.Report
	baselineName string
	// witnessOwners maps a witness file name to a job ID. writeReports sets it before it writes witnesses.
	witnessOwners map[string]string
	// isSubmission is whether the command is submit, and printedJobIDs has the jobs that streamReport has printed.
	isSubmission  bool
	printedJobIDs map[string]bool
	// sources has the input of each job, if this command has made the jobs.
	sources []input.Source
	// printedRecordings has the index of each job whose recording has been observed as a key.
	printedRecordings sync.Map
	// runContext ends when jobs must stop: on an interrupt, a timeout, or a finding under --fail-fast.
	runContext context.Context
	stop       context.CancelCauseFunc

	mutex    sync.Mutex
	progress *render.Progress
	// jobs has an empty status where an input has not become a job.
	jobs []api.Job
	// rejectedInputs has a report with the status report.Error for each input that has not become a job.
	rejectedInputs []api.Job
	status         exitStatus
}

// newReporter reads the files that flags name, so that a mistake is reported before any work is done.
// The caller must call endRun.
func newReporter(command *cobra.Command, flags reportFlags) (*reporter, error) {
	r := &reporter{flags: flags, stdout: command.OutOrStdout(), stderr: command.ErrOrStderr()}
	r.isSubmission, r.printedJobIDs = command.Name() == "submit", map[string]bool{}
	r.title = fmt.Sprintf("crashcut %s %.80s", command.Name(), strings.Join(command.Flags().Args(), " "))
	r.developerFlag, _ = command.Flags().GetString("developer") // Only some commands have the flag.
	invalidateJUnitFile(flags.junitPath)
	if flags.timeout < 0 {
		return nil, fmt.Errorf("--timeout is %s; expected a positive duration", flags.timeout)
	}
	if flags.baselineBatch.Batch == "" && flags.baselineBatch.Developer != "" {
		return nil, errors.New("--baseline-developer needs --baseline-batch")
	}
	err := flags.gate.Validate(flags.baselinePath != "" || flags.baselineBatch.Batch != "")
	if err != nil {
		return nil, err
	}
	if flags.risksPath != "" {
		if r.risks, err = triage.ReadRisks(flags.risksPath, time.Now()); err != nil {
			return nil, err
		}
	}
	if flags.baselinePath != "" {
		earlier, err := report.ReadFile(flags.baselinePath)
		if err != nil {
			return nil, err
		}
		r.baseline, r.baselineName = append([]report.Report{}, earlier...), render.FormatBaselineName(flags.baselinePath, "", earlier)
	}
	if err := readBaseline(command, r); err != nil {
		return nil, err
	}
	if err := createOutputDirectories(flags); err != nil {
		return nil, err
	}
	r.runContext, r.stop = context.WithCancelCause(command.Context())
	if flags.timeout > 0 {
		timer := time.AfterFunc(flags.timeout, func() { r.stop(fmt.Errorf("%w by --timeout %s", errStopped, flags.timeout)) })
		context.AfterFunc(r.runContext, func() { timer.Stop() })
	}
	return r, nil
}

// startProgress sets the number of jobs, and shows their progress if isWaiting.
func (r *reporter) startProgress(jobCount int, isWaiting bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.jobs = make([]api.Job, jobCount)
	if isWaiting && !r.flags.isQuiet && jobCount > 0 {
		r.progress = render.StartProgress(r.stderr, jobCount)
	}
}

// endRun ends the display of progress and the run.
func (r *reporter) endRun() {
	r.stop(nil)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.progress != nil {
		r.progress.Close()
		r.progress = nil
	}
}

// Write prints whole lines to standard error.
func (r *reporter) Write(lines []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.progress != nil {
		return r.progress.Write(lines)
	}
	return r.stderr.Write(lines)
}

// observeJob records the latest state of the job with the given index.
func (r *reporter) observeJob(index int, current api.Job) {
	if current.Report.Recording != nil && !r.observeRecording(index, current) {
		return
	}
	current.Report.Recording = nil
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.jobs[index] = current
	if r.progress != nil {
		r.progress.Update(index, current.Report)
	}
	if r.flags.failsFast && r.hasFailingFinding(current.Report) {
		r.stop(fmt.Errorf("%w by --fail-fast, after a finding in %s", errStopped, current.Report.Name))
	}
}

// hasFailingFinding reports whether jobReport has a finding that gives the exit status 1.
func (r *reporter) hasFailingFinding(jobReport report.Report) bool {
	if !r.risks.HasUnacceptedFinding(jobReport) {
		return false
	}
	batch := render.Batch{Gate: r.flags.gate, Risks: r.risks, Causes: triage.CompareBatches(r.baseline, []report.Report{jobReport})}
	return batch.GetGateVerdict(jobReport) == report.VerdictFailed
}

// addErrors prints errors that do not stop the command, and raises its exit status.
func (r *reporter) addErrors(failures ...error) {
	for _, err := range failures {
		if err == nil {
			continue
		}
		printError(r, err)
		r.mutex.Lock()
		r.status = combineStatuses(r.status, getExitStatus(err))
		r.mutex.Unlock()
	}
}

// rejectInput records that the input with the given index has not become a job. If the cause is the
// end of the run, the input is reported as incomplete.
func (r *reporter) rejectInput(index int, name string, err error) {
	if cause := context.Cause(r.runContext); cause != nil && (errors.Is(err, cause) || errors.Is(err, context.Canceled)) {
		r.observeJob(index, api.Job{Report: report.Report{Name: name, Status: report.Incomplete, Error: "not started: " + cause.Error()}})
		return
	}
	r.addRejection(name, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.jobs[index] = api.Job{}
	if r.progress != nil {
		r.progress.Finish(index)
	}
}

// rejectArguments records the failures of input.ListSources.
func (r *reporter) rejectArguments(failures []error) {
	for _, err := range failures {
		invalid, _ := errors.AsType[input.SourceError](err)
		r.addRejection(invalid.Path, err)
	}
}

func (r *reporter) addRejection(name string, err error) {
	r.addErrors(err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rejectedInputs = append(r.rejectedInputs, api.NewRejectedJob(name, err.Error()))
}

// getJobs returns a copy of the latest states, by index.
func (r *reporter) getJobs() []api.Job {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return append([]api.Job(nil), r.jobs...)
}
