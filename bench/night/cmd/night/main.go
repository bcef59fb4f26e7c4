// Command night generates nightly batches of workloads, and verifies their reports.
package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/result/report"
)

func main() {
	root := &cobra.Command{Use: "night", Short: "Generate nightly batches and verify their reports", SilenceUsage: true}
	root.AddCommand(newGenerateCommand(), newFormsCommand(), newVerifyCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newGenerateCommand() *cobra.Command {
	var options night.Options
	var usesRealData bool
	command := &cobra.Command{
		Use:   "generate DIRECTORY",
		Short: "Write a night's workloads and " + night.ManifestName,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			workloads, err := night.Generate(options)
			if err != nil {
				return err
			}
			if usesRealData {
				night.UseRealData(workloads)
			}
			return writeWorkloads(command, arguments[0], workloads)
		},
	}
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "seed of the night")
	command.Flags().IntVar(&options.Count, "count", 300, "number of workloads")
	command.Flags().IntVar(&options.Scale, "scale", 1, "factor on calls, bytes and ranks; 10 gives up to 20,000 calls, 1 GiB and 256 ranks")
	command.Flags().BoolVar(&usesRealData, "real-data", false, "write data that a trace must store in full")
	command.Flags().BoolVar(&options.WithoutRestarts, "without-restarts", false, "leave out the restart functions, as 36b1068 did")
	command.Flags().BoolVar(&options.Coordinated, "coordinated", false,
		"give half of the workloads a restart, and let a fifth coordinate through files")
	return command
}

func newFormsCommand() *cobra.Command {
	parameters := night.Parameters{Label: "forms"}
	var isCoordinated bool
	command := &cobra.Command{
		Use:   "forms DIRECTORY",
		Short: "Write the correct form and every broken form of each pattern, at one size",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if min(parameters.Ranks, parameters.Steps-1, parameters.Writes, parameters.TransferSize) < 1 {
				return errors.New("--steps must be at least 2, and --ranks, --writes and --transfer-size at least 1")
			}
			generateForms := night.GenerateForms
			if isCoordinated {
				generateForms = night.GenerateCoordinatedForms
			}
			workloads, err := generateForms(parameters)
			if err != nil {
				return err
			}
			return writeWorkloads(command, arguments[0], workloads)
		},
	}
	command.Flags().IntVar(&parameters.Ranks, "ranks", 2, "client ranks")
	command.Flags().IntVar(&parameters.Steps, "steps", 3, "checkpoints, records or files per rank")
	command.Flags().IntVar(&parameters.Writes, "writes", 1, "transfers per rank and step")
	command.Flags().IntVar(&parameters.TransferSize, "transfer-size", 6000, "bytes per transfer")
	command.Flags().IntVar(&parameters.StripeCount, "stripe-count", 10, "stripes per file")
	command.Flags().IntVar(&parameters.StripeSize, "stripe-size", 4096, "bytes per stripe")
	command.Flags().BoolVar(&isCoordinated, "coordinated", false, "write the patterns that coordinate through files")
	return command
}

func writeWorkloads(command *cobra.Command, directory string, workloads []night.Workload) error {
	if err := night.WriteDirectory(directory, workloads); err != nil {
		return err
	}
	var calls, bytes, ranks []int
	var totalBytes, brokenCount, resubmissionCount int
	for _, workload := range workloads {
		calls, bytes, ranks = append(calls, workload.CallCount), append(bytes, workload.ByteCount>>10), append(ranks, workload.Parameters.Ranks)
		totalBytes += workload.ByteCount
		if workload.Expected == night.Broken {
			brokenCount++
		}
		if workload.IsResubmission {
			resubmissionCount++
		}
	}
	fmt.Fprintf(command.OutOrStdout(), "%d workloads, %d broken, %d resubmissions, %d MiB\nminimum / median / maximum: %s calls, %s KiB, %s ranks\n",
		len(workloads), brokenCount, resubmissionCount, totalBytes>>20, formatRange(calls), formatRange(bytes), formatRange(ranks))
	return nil
}

func formatRange(values []int) string {
	slices.Sort(values)
	return fmt.Sprintf("%d / %d / %d", values[0], values[len(values)/2], values[len(values)-1])
}

func newVerifyCommand() *cobra.Command {
	var crashcutPath, witnessDirectory string
	command := &cobra.Command{
		Use:   "verify MANIFEST REPORTS",
		Short: "Compare the --json output of crashcut with a night's manifest",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			manifest, err := night.ReadManifest(arguments[0])
			if err != nil {
				return err
			}
			reports, err := report.ReadFile(arguments[1])
			if err != nil {
				return err
			}
			verification := night.Verify(manifest, reports)
			if witnessDirectory != "" {
				verification.ReplayWitnesses(command.Context(), crashcutPath, witnessDirectory, reports)
			}
			verification.Print(command.OutOrStdout())
			if len(verification.Violations) > 0 {
				return errors.New("the reports do not match the manifest")
			}
			return nil
		},
	}
	command.Flags().StringVar(&witnessDirectory, "witness-directory", "", "replay the witness of every finding, from `DIR`")
	command.Flags().StringVar(&crashcutPath, "crashcut", "crashcut", "the crashcut `PROGRAM` that replays witnesses")
	return command
}
