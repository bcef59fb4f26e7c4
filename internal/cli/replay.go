package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/model/trace"
	findings "lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/witness"
	"lakemoor.example/crashcut/sdk/task"
)

// maximumPrintedFailures limits the output for a state that breaks many files or sectors.
const maximumPrintedFailures = 5

func newReplayCommand() *cobra.Command {
	var targetPath, outputDirectory string
	var confinement sandboxFlags
	command := &cobra.Command{
		Use:   "replay WITNESS",
		Short: "Rebuild a witness's image, recover it and judge it",
		Long: "Rebuild the image of a witness in real directories, run real recovery and the oracle, and exit\n" +
			"with status 1 if the failure reproduces. The witness's build comes from the cluster if it is not at\n" +
			"hand. --target applies another build of the same disk format, such as one with a corrected recovery.",
		Args:              requireArguments(1, 1),
		ValidArgsFunction: completeExtensions("witness"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return replayWitness(command, arguments[0], targetPath, outputDirectory, confinement)
		},
	}
	addConfigFlag(command)
	addTargetFlag(command, &targetPath)
	confinement.addFlags(command)
	command.Flags().StringVar(&outputDirectory, "output-directory", "", "keep the image in `DIR`/crashed, and the result of recovery in DIR/recovered")
	return command
}

func replayWitness(command *cobra.Command, path, targetPath, outputDirectory string, confinement sandboxFlags) error {
	scratch, err := execution.CreateScratchRoot("")
	if err != nil {
		return withExitStatus(exitError, err)
	}
	defer scratch.Close()
	tracePath := filepath.Join(scratch.Path, "witness"+input.TraceExtension)
	stored, err := witness.ReadFile(path, tracePath)
	if err != nil {
		return input.NameFile(path, err)
	}
	limits, requireSandbox, err := confinement.newConfinement(scratch.Path)
	if err != nil {
		return err
	}
	// The embedded trace decides what runs, whatever the witness's header names.
	header, err := trace.ReadHeader(tracePath)
	if err == nil && header.ExecutionCount > 1 {
		err = keepExecution(tracePath, stored.Finding.Crash.Execution)
	}
	if err != nil {
		return input.NameFile(path, err)
	}
	var target input.Target
	if !stored.Spec.Target.IsZero() {
		finder := newTargetFinder(command, targetPath, scratch.Path, command.ErrOrStderr())
		if target, err = finder.SelectTarget(command.Context(), stored.Spec.Target, header); err != nil {
			return input.NameFile(path, err)
		}
		stored.Spec.Target = target.Hash
	}
	if !header.HasChecker && !target.IsConfined {
		limits = nil
	} else if err := requireSandbox(); err != nil {
		return err
	}
	imageDirectory := filepath.Join(scratch.Path, "image")
	if outputDirectory != "" {
		imageDirectory = outputDirectory
	}
	if imageDirectory, err = createImageDirectory(imageDirectory); err != nil {
		return err
	}
	failures, err := analysis.Replay(command.Context(), limits, tracePath, target.Path, stored.Spec, *stored.Finding.Crash, imageDirectory)
	if _, isLimit := errors.AsType[*task.LimitError](err); isLimit {
		return withExitStatus(exitIncomplete, fmt.Errorf("%s: the state is unexplorable: %w", path, err))
	} else if err != nil {
		return input.NameFile(path, err)
	}
	printReplay(command.OutOrStdout(), stored, failures)
	if outputDirectory != "" {
		fmt.Fprintf(command.OutOrStdout(), "The image is in %s, and the result of recovery in %s.\n", filepath.Join(outputDirectory, "crashed"), filepath.Join(outputDirectory, "recovered"))
	}
	if len(failures) > 0 {
		return withExitStatus(exitFailed, nil)
	}
	return nil
}

// createImageDirectory returns the absolute path of a directory that holds no earlier image.
func createImageDirectory(directory string) (string, error) {
	for _, name := range []string{"crashed", "recovered"} {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return "", fmt.Errorf("%s: %w; remove it or choose another --output-directory", filepath.Join(directory, name), fs.ErrExist)
		}
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	return filepath.Abs(directory)
}

func printReplay(output io.Writer, stored witness.Witness, failures []task.Failure) {
	finding, name := stored.Finding, render.EscapeText(stored.Name)
	if len(failures) == 0 {
		fmt.Fprintf(output, "PASSED %s: the state recovers and the oracle accepts it\n", name)
		return
	}
	fmt.Fprintf(output, "FAILED %s: the failure reproduces\n", name)
	if finding.ID != "" {
		fmt.Fprintf(output, "\n  %s\n", render.EscapeText(fmt.Sprintf("%s [%s] %s", finding.ID, finding.Layer, finding.Title)))
		// The damage is printed below, as this replay found it.
		finding.Message, finding.Expected, finding.Recovered, finding.FailedStates = "", "", "", report.Count{}
		fmt.Fprint(output, render.FormatFields(render.Batch{}.DescribeFinding(report.Report{}, finding)))
	}
	for _, failure := range failures[:min(len(failures), maximumPrintedFailures)] {
		fmt.Fprintf(output, "\n  %s\n", render.EscapeText(fmt.Sprintf("This replay found [%s] %s", failure.Layer, findings.DescribeDamage(failure))))
		if !findings.IsFileCertain(failure) { // It is only the last file that the check has read.
			failure.File = ""
		}
		fields := []render.Field{
			{Label: "File", Text: render.EscapeText(failure.File)}, {Label: "Damage", Text: failure.Message},
			{Label: render.ExpectedLabel, Text: failure.Expected}, {Label: render.RecoveredLabel, Text: failure.Recovered},
		}
		fmt.Fprint(output, render.FormatFields(slices.DeleteFunc(fields, func(field render.Field) bool { return field.Text == "" })))
	}
	if omittedCount := len(failures) - maximumPrintedFailures; omittedCount > 0 {
		fmt.Fprintf(output, "\n  and %s\n", render.FormatQuantity(omittedCount, "more failure"))
	}
}

// keepExecution reduces a trace file to one of its executions.
func keepExecution(tracePath string, index int) error {
	content, err := trace.ReadExecutionFile(tracePath, index)
	if err != nil {
		return err
	}
	return os.WriteFile(tracePath, content, 0o644)
}
