package load

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/test/fault/history"
)

const (
	// exitInvalid is the exit status of a rejected input, and exitRefused that of a refusal.
	exitInvalid, exitRefused = 2, 4
	// minimumBatchSize makes a batch span several requests of the command.
	minimumBatchSize = 200
	// batchWorkloadCount is the number of different traces in a batch.
	batchWorkloadCount = 4
)

// refusalPattern matches the message for one refused input. Its groups are the path and the retry time.
var refusalPattern = regexp.MustCompile(`(?m)^crashcut: (\S+): .+; retry in (\w+)$`)

func (l *Load) runClusterCommand(ctx context.Context, d *developer, arguments ...string) commandOutput {
	return l.runClient(ctx, append(arguments, "--config", d.credentialPath, "--retry-timeout", retryTimeout.String())...)
}

// runSubmitCommand runs one "crashcut submit" of all jobs in plans, with the build and the options of the
// first, and records its reports. It returns the submissions, or nil if ctx has ended.
func (l *Load) runSubmitCommand(
	ctx context.Context, d *developer, batch string, isDetached bool, plans ...plan,
) (records []history.Submission) {
	directory, err := os.MkdirTemp(l.config.Directory, "inputs-")
	defer func() { l.recordFailure(errors.Join(err, os.RemoveAll(directory))) }()
	arguments := append(
		[]string{"submit", "--target", plans[0].build.path, "--batch", batch, "--json"},
		formatOptions(plans[0].submissions[0].Spec.Options)...)
	if isDetached {
		arguments[5] = "--detach"
	}
	getPath := func(name string) string { return filepath.Join(directory, name+input.TraceExtension) }
	for _, p := range plans {
		for _, record := range p.newRecords(d, history.Interval{}) {
			records, arguments = append(records, record), append(arguments, getPath(record.Name))
			err = errors.Join(err, os.WriteFile(getPath(record.Name), p.trace, 0o600))
		}
	}
	start := time.Now()
	output := l.runClusterCommand(ctx, d, arguments...)
	interval := history.Interval{Start: start, End: time.Now()}
	if ctx.Err() != nil {
		return nil
	}

	refusals := map[string]*api.Error{}
	for _, match := range refusalPattern.FindAllStringSubmatch(string(output.stderr), -1) {
		retryAfter, _ := time.ParseDuration(match[2]) // The checker rejects a duration of 0.
		refusals[match[1]] = &api.Error{Code: api.Refused, Message: match[0], RetryAfter: retryAfter}
	}
	// The output has one line for each input that was not refused, in their order.
	jobIDs := strings.Fields(string(output.stdout))
	if !isDetached {
		results, _ := parseResults(output.stdout) // Without results, every submission has an error.
		l.Append(func(h *history.History) { h.Reports = append(h.Reports, results...) })
		jobIDs = nil
		for _, result := range results {
			jobIDs = append(jobIDs, result.JobID)
		}
	}
	isConsistent := len(jobIDs)+len(refusals) == len(records) && (len(refusals) > 0) == (output.exitStatus == exitRefused)
	failureCode := api.Unavailable
	if output.exitStatus == exitInvalid && len(jobIDs) == 0 {
		failureCode = api.Invalid
	} else if strings.Contains(string(output.stderr), "install the later release") && len(jobIDs) == 0 {
		failureCode = api.Forbidden
	}
	for index := range records {
		record := &records[index]
		if record.Interval, record.Error = interval, refusals[getPath(record.Name)]; !isConsistent || record.Error == nil && len(jobIDs) == 0 {
			record.Error = api.NewError(failureCode, "%s", output)
		} else if record.Error == nil {
			record.JobID, jobIDs = jobIDs[0], jobIDs[1:]
		}
	}
	return records
}

// submitByCommand runs one "crashcut submit" after another.
func (l *Load) submitByCommand(d *developer) {
	for isFirst := true; isFirst || Sleep(l.ctx, retryDelay) && !l.isFinishing.Load(); isFirst = false {
		if p, isValid := l.planCurrentJobs(l.smallest, 1); isValid {
			l.recordSubmissions(l.runSubmitCommand(l.ctx, d, "", false, p))
		}
	}
}

// SubmitBatch gives one "crashcut submit" more traces than the admission limit, and repeats the command
// until none is refused. The first one is detached, and afterFirst is called when it has returned.
func (l *Load) SubmitBatch(ctx context.Context, afterFirst func() error) error {
	b, err := l.getBuild()
	if err != nil {
		return err
	}
	// Neighboring inputs differ, so that a result at the wrong index is a wrong report.
	plans := make([]plan, max(2*l.config.ActiveJobLimit, minimumBatchSize))
	for index := range plans {
		if plans[index], err = l.planJobs(l.classWorkloads[index%min(batchWorkloadCount, len(l.classWorkloads))], b, 1); err != nil {
			return err
		}
	}
	// The checker must not know of a refusal while the repetition that overrides it is in progress.
	batch := plans[0].submissions[0].Name
	records := l.runSubmitCommand(ctx, l.prober, batch, true, plans...)
	defer func() { l.recordSubmissions(records) }()
	isRefused := func(s history.Submission) bool { return s.Error != nil && s.Error.Code == api.Refused }
	if !slices.ContainsFunc(records, isRefused) && ctx.Err() == nil {
		return errors.New("no input of the batch was refused")
	}
	if err := afterFirst(); err != nil {
		return err
	}
	for repetition := records; slices.ContainsFunc(repetition, isRefused); records = append(records, repetition...) {
		repetition = l.runSubmitCommand(ctx, l.prober, batch, false, plans...)
	}
	return context.Cause(ctx)
}
