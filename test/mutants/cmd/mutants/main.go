// Command mutants lists the seeded bugs and builds their targets. Run it inside the repository.
package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/mutants"
)

func main() {
	root := &cobra.Command{Use: "mutants", Short: "List and build the seeded bugs of stripefs and the checkpoint library", SilenceUsage: true}
	root.AddCommand(
		&cobra.Command{Use: "list", Short: "Print each mutant with its model and expected result", Args: cobra.NoArgs, RunE: printMutants},
		&cobra.Command{Use: "build DIRECTORY NAME...", Short: "Write the target of each mutant to DIRECTORY/NAME", Args: cobra.MinimumNArgs(2), RunE: buildTargets},
	)
	if root.Execute() != nil {
		os.Exit(2)
	}
}

func printMutants(command *cobra.Command, _ []string) error {
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	for _, mutant := range mutants.ListMutants() {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", mutant.Name, cmp.Or(mutant.Model, stripefs.DefaultModel), mutant.Expected, mutant.Description)
	}
	return table.Flush()
}

func buildTargets(command *cobra.Command, arguments []string) error {
	for _, name := range arguments[1:] {
		mutant, err := mutants.FindMutant(name)
		if err != nil {
			return err
		}
		if err := mutant.BuildTarget(command.Context(), filepath.Join(arguments[0], name)); err != nil {
			return err
		}
	}
	return nil
}
