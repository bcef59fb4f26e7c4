package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/local"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
	"lakemoor.example/crashcut/internal/result/witness"
)

type verifyFlags struct {
	targetPath, workloadPath string
	allowsAbsent             bool
	budgets                  optionFlags
	reporting                reportFlags
	confinement              sandboxFlags
}

func newVerifyCommand() *cobra.Command {
	var flags verifyFlags
	command := &cobra.Command{
		Use:   "verify WITNESS [--target FILE]",
		Short: "Test whether another build fixes a finding",
		Long: "Record the workload of a witness again with another build, with the same seed and disks, and judge\n" +
			"every state. The result is fixed (exit status 0), absent (3, or 0 with --allow-absent),\n" +
			"still failing (1) or inconclusive (3, or 5 after an error).",
		Args:              requireArguments(1, 1),
		ValidArgsFunction: completeExtensions("witness"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := flags.budgets.validateFlags(); err != nil {
				return err
			}
			return verifyWitness(command, arguments[0], flags)
		},
	}
	addConfigFlag(command)
	addTargetFlag(command, &flags.targetPath)
	command.Flags().StringVar(&flags.workloadPath, "workload", "", "judge the corrected script or trace `FILE` instead of the witness's own")
	command.Flags().BoolVar(&flags.allowsAbsent, "allow-absent", false, "exit with 0 for the result absent, if the check and the settings are unchanged")
	flags.budgets.addBudgetFlags(command)
	flags.confinement.addFlags(command)
	flags.reporting.addFlags(command)
	flags.reporting.addWaitingFlags(command)
	return command
}

func verifyWitness(command *cobra.Command, path string, flags verifyFlags) error {
	output, err := newReporter(command, flags.reporting)
	if err != nil {
		return err
	}
	defer output.endRun()
	host, err := openMachine(local.Config{UnitTimeout: local.DefaultUnitTimeout}, flags.confinement)
	if err != nil {
		return err
	}
	defer host.Close()
	tracePath := filepath.Join(host.GetScratchDirectory(), "witness"+input.TraceExtension)
	stored, err := witness.ReadFile(path, tracePath)
	if err != nil {
		return input.NameFile(path, err)
	}
	recorded, err := trace.ReadFile(tracePath)
	if err != nil {
		return input.NameFile(path, err)
	}
	source, disks, err := selectVerifiedSource(recorded, tracePath, flags.workloadPath)
	if err != nil {
		return input.NameFile(path, err)
	}
	source.Name = stored.Name
	options := optionFlags{stored.Spec.Options}
	options.RunBudget = cmp.Or(flags.budgets.RunBudget, options.RunBudget)
	options.TallyBudget = cmp.Or(flags.budgets.TallyBudget, options.TallyBudget)
	options.StateBudget = cmp.Or(flags.budgets.StateBudget, options.StateBudget)

	output.startSources([]input.Source{source}, true)
	preparer := newPreparer(command, inputFlags{targetPath: flags.targetPath, disks: disks}, options, host.GetScratchDirectory(), output)
	// A corrected script is tested on the witness's own build, and so is the original one if there is no other.
	if _, localErr := input.FindTarget(""); flags.targetPath == "" && !stored.Spec.Target.IsZero() && (flags.workloadPath != "" || localErr != nil) {
		if original, err := preparer.Targets.GetExactTarget(command.Context(), stored.Spec.Target); err == nil {
			preparer.Recorder = original
		} else if localErr != nil {
			return input.NameFile(path, err)
		}
	}
	host.exploreSources(output, preparer, []input.Source{source}, runtime.GOMAXPROCS(0))
	result := output.writeReports(context.WithoutCancel(command.Context()), host.getOrigin(flags.targetPath))
	if jobReport := output.getJobs()[0].Report; jobReport.Status != "" {
		conclusionOutput := output.stdout
		if flags.reporting.isJSON {
			conclusionOutput = output.stderr
		}
		earlier := analysis.SummarizeInputs(recorded, stored.Spec)
		earlier.AddCoverage(selectUnmarkedLabels(recorded, jobReport.Coverage.ListItems(report.UnmarkedLabels)))
		conclusion, status := describeVerification(stored.Finding, earlier, jobReport, output.risks, flags.allowsAbsent)
		fmt.Fprintf(conclusionOutput, "\n%s\n", render.EscapeText(conclusion))
		return withExitStatus(combineStatuses(status, getExitStatus(result)), nil)
	}
	return result
}

// selectVerifiedSource returns the input that verify judges for recorded, the trace of a witness, which is at tracePath. It writes its
// files beside that path.
func selectVerifiedSource(recorded *trace.Trace, tracePath, workloadPath string) (input.Source, recording.Disks, error) {
	replacement := input.Source{Path: workloadPath}
	switch isScript := sourcetext.IsRecordingOfRun(recorded); {
	case isScript && workloadPath != "" && !replacement.IsWorkload():
		return replacement, recording.Disks{}, fmt.Errorf("--workload is %s; expected a %s file", workloadPath, input.WorkloadExtension)
	case isScript:
		source, disks, err := input.ExtractWorkload(recorded, filepath.Join(filepath.Dir(tracePath), "workload"))
		source.Path = cmp.Or(workloadPath, source.Path)
		return source, disks, err
	case replacement.IsTrace():
		return replacement, recording.Disks{}, nil
	case workloadPath != "" || !trace.HasHistory(recorded):
		return replacement, recording.Disks{}, errors.New("the trace was not recorded from a workload script; " +
			"trace or record the program again, and pass --workload FILE" + input.TraceExtension)
	}
	replacement.Path = filepath.Join(filepath.Dir(tracePath), "history"+input.TraceExtension)
	executions, err := readProgramExecutions(tracePath)
	if err == nil {
		err = trace.WriteFile(replacement.Path, executions...)
	}
	return replacement, recording.Disks{}, err
}

// selectUnmarkedLabels returns an entry with those of labels that recorded does not mark. A witness stores no coverage.
func selectUnmarkedLabels(recorded *trace.Trace, labels []string) report.CoverageEntry {
	marked := analysis.ListMarkedLabels(recorded)
	isMarked := func(label string) bool { return slices.Contains(marked, label) }
	return report.CoverageEntry{Kind: report.UnmarkedLabels, Items: slices.DeleteFunc(labels, isMarked)}
}

// describeVerification relates current to expected. earlier has the witness's configuration.
func describeVerification(
	expected report.Finding, earlier report.Summary, current report.Report, risks triage.Risks, allowsAbsent bool,
) (string, exitStatus) {
	subject, absence := "finding "+expected.ID, triage.ExplainAbsence(expected, earlier, current)
	if expected.ID == "" {
		subject = "the failure of the witness"
	}
	switch {
	case triage.HasCause(current.Summary, expected):
		return "still failing: " + subject + " is present", exitFailed
	case risks.GetVerdict(current) == report.VerdictFailed:
		return "still failing: " + subject + " was not found, but states fail under another ID, perhaps for the same cause", exitFailed
	case absence.Change == triage.Undetermined:
		return "inconclusive: " + subject + " was not found, but " + absence.Reason, exitIncomplete
	case absence.Change == triage.Fixed:
		return "fixed: " + subject + " is gone, and every state was judged", exitPassed
	}
	conclusion := "absent: no state has " + subject + "; " + absence.Reason
	switch {
	case !absence.HasSameCriteria:
		return conclusion, exitIncomplete
	case allowsAbsent:
		return conclusion, exitPassed
	}
	// An edit can also silence a check, and no test tells that from a fix.
	covered := cmp.Or(strings.Join(expected.Files, ", "), "the changed workload")
	return conclusion + ". If the check still covers " + covered + ", repeat this command with --allow-absent", exitIncomplete
}
