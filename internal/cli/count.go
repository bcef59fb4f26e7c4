package cli

import (
	"context"
	"fmt"
	"math/big"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
)

const defaultImageStateLimit = 10_000_000

func newCountCommand() *cobra.Command {
	var countsImages bool
	var stateLimit int
	command := &cobra.Command{
		Use:               "count FILE",
		Short:             "Print the number of crash states of a .trace or .jsonl file",
		Args:              requireArguments(1, 1),
		ValidArgsFunction: completeExtensions("trace", "jsonl"),
		RunE: func(command *cobra.Command, arguments []string) error {
			path := arguments[0]
			if (input.Source{Path: path}).IsWorkload() {
				return fmt.Errorf("%s: a workload has no states until it is recorded; run 'crashcut record' first", path)
			}
			count, err := runUntilInterrupt(command.Context(), func() (*big.Int, error) {
				if countsImages {
					return countImages(path, stateLimit)
				}
				return countStates(path)
			})
			if err != nil {
				return input.NameFile(path, err)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), count)
			return err
		},
	}
	command.Flags().BoolVar(&countsImages, "images", false, "count distinct images instead, by enumerating the states")
	command.Flags().IntVar(&stateLimit, "state-budget", defaultImageStateLimit, "refuse --images for a trace of more than `N` states")
	return command
}

// runUntilInterrupt abandons compute when ctx ends. The process is then about to exit.
func runUntilInterrupt(ctx context.Context, compute func() (*big.Int, error)) (*big.Int, error) {
	var count *big.Int
	result := make(chan error, 1)
	go func() {
		var err error
		count, err = compute()
		result <- err
	}()
	select {
	case err := <-result:
		return count, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func countStates(path string) (*big.Int, error) {
	graph, err := persistence.ReadGraphWithoutData(path)
	if err != nil {
		return nil, err
	}
	return statespace.CountStates(graph), nil
}

func countImages(path string, stateLimit int) (*big.Int, error) {
	graph, err := persistence.ReadGraph(path)
	if err != nil {
		return nil, err
	}
	if stateCount := statespace.CountStates(graph); stateCount.Cmp(big.NewInt(int64(stateLimit))) > 0 {
		return nil, fmt.Errorf("--images enumerates all states, but the trace has %s and --state-budget is %d", render.FormatCount(report.NewCount(stateCount)), stateLimit)
	}
	imageCount, err := image.CountImages(graph, stateLimit)
	return big.NewInt(int64(imageCount)), err
}
