package night

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/witness"
)

// minimumCountedPercent is the share of a night's jobs that must stay within the tally budget.
const minimumCountedPercent = 99

// Verification is the result of comparing a night's reports with its manifest.
type Verification struct {
	JobCount, CompleteCount, BrokenCount int
	// ReplayedCount is the number of witnesses whose failure reproduced.
	ReplayedCount int
	CPUSeconds    float64
	// Unexplorable holds the reports with unexplorable states.
	Unexplorable []report.Report
	// Violations is empty if the night is as expected.
	Violations []string
}

// Verify compares reports with the manifest.
func Verify(manifest Manifest, reports []report.Report) Verification {
	result := Verification{JobCount: len(manifest.Workloads)}
	reportsByName := map[string][]report.Report{}
	for _, jobReport := range reports {
		reportsByName[jobReport.Name] = append(reportsByName[jobReport.Name], jobReport)
	}
	for _, workload := range manifest.Workloads {
		if workload.Expected == Broken {
			result.BrokenCount++
		}
		matches := reportsByName[workload.Name]
		if len(matches) != 1 {
			result.addViolation("%s: %d reports, expected 1", workload.Name, len(matches))
			continue
		}
		jobReport := matches[0]
		result.CPUSeconds += jobReport.Statistics.CPUSeconds
		if jobReport.Status == report.Complete {
			result.CompleteCount++
		}
		if !jobReport.States.Unexplorable.IsZero() {
			result.Unexplorable = append(result.Unexplorable, jobReport)
		}
		if err := verifyReport(workload, jobReport); err != nil {
			result.addViolation("%s: %v", workload.Name, err)
		}
	}
	if count := len(result.Unexplorable); count*100 > result.JobCount*(100-minimumCountedPercent) {
		result.addViolation("%d of %d jobs have unexplorable states; at most %d%% may", count, result.JobCount, 100-minimumCountedPercent)
	}
	return result
}

func (v *Verification) addViolation(format string, arguments ...any) {
	v.Violations = append(v.Violations, fmt.Sprintf(format, arguments...))
}

func verifyReport(workload Workload, jobReport report.Report) error {
	var failed, unexplorable report.Count
	for _, finding := range jobReport.Findings {
		failed = failed.Add(finding.FailedStates)
	}
	for _, entry := range jobReport.Unexplorable {
		if entry.Reason != "" {
			unexplorable = unexplorable.Add(entry.States)
		}
	}
	states := jobReport.States
	lowerLayer := slices.IndexFunc(jobReport.Findings, func(finding report.Finding) bool { return finding.Layer != "application" })
	switch {
	case jobReport.Status != report.Complete:
		return fmt.Errorf("status is %s: %s", jobReport.Status, jobReport.Error)
	case states.Total.IsZero() || states.GetReportedCount().String() != states.Total.String():
		return errors.New("passed, failed and unexplorable do not add up to a positive total")
	case failed.String() != states.Failed.String():
		return errors.New("the findings' failed_states do not add up to failed")
	case unexplorable.String() != states.Unexplorable.String():
		return errors.New("some unexplorable states have no reason")
	case workload.Expected == Correct && len(jobReport.Findings) > 0:
		return fmt.Errorf("the workload is correct, but has the finding %q", jobReport.Findings[0].Title)
	case workload.Expected == Broken && states.Failed.IsZero():
		return errors.New("the workload is broken, but no state failed")
	case slices.ContainsFunc(jobReport.Unexplorable, report.Unexplorable.MayHideFindings):
		return errors.New("some states were not explored")
	case !unexplorable.IsZero() && len(jobReport.Findings) == 0:
		return errors.New("a job without a finding exceeded the tally budget")
	case lowerLayer >= 0:
		return fmt.Errorf("the bug is in the application, but the finding %s is in the layer %s", jobReport.Findings[lowerLayer].ID, jobReport.Findings[lowerLayer].Layer)
	}
	return nil
}

// ReplayWitnesses runs "crashcut replay" on the witness of every finding, and adds a violation for
// each one that does not reproduce.
func (v *Verification) ReplayWitnesses(ctx context.Context, crashcutPath, witnessDirectory string, reports []report.Report) {
	var paths []string
	var findings []report.Finding
	for _, jobReport := range reports {
		for _, finding := range jobReport.Findings {
			paths = append(paths, filepath.Join(witnessDirectory, witness.GetFileName(jobReport.Name, finding.ID)))
			findings = append(findings, finding)
		}
	}
	failures := make([]error, len(paths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, path := range paths {
		group.Go(func() error {
			command := exec.CommandContext(ctx, crashcutPath, "replay", path)
			if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != 1 {
				failures[index] = fmt.Errorf("%s does not reproduce (%s): %s", path, describeExit(err), output)
			} else if err := compareReplay(findings[index], string(output)); err != nil {
				failures[index] = fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	_ = group.Wait() // The functions return nil.
	for _, failure := range failures {
		if failure != nil {
			v.addViolation("%v", failure)
		} else {
			v.ReplayedCount++
		}
	}
}

func describeExit(err error) string {
	if err == nil {
		return "exit status 0"
	}
	return err.Error()
}

// Print writes the figures, the unexplorable jobs with their reasons, and the violations.
func (v *Verification) Print(output io.Writer) {
	for _, jobReport := range v.Unexplorable {
		for _, entry := range jobReport.Unexplorable {
			fmt.Fprintf(output, "unexplorable: %s: %s (%s)\n", jobReport.Name, entry.Reason, entry.Source)
		}
	}
	for _, violation := range v.Violations {
		fmt.Fprintf(output, "violation: %s\n", violation)
	}
	fmt.Fprintf(output, "%d jobs, %d complete, %d broken, %d witnesses replayed, %d jobs with unexplorable states, %.1f core-seconds, %d violations\n",
		v.JobCount, v.CompleteCount, v.BrokenCount, v.ReplayedCount, len(v.Unexplorable), v.CPUSeconds, len(v.Violations))
}
