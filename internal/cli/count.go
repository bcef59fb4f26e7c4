package cli

import (
	"context"
	"fmt"
	"math/big"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
)

const defaultImageStateLimit = 10_000_000

func newCountCommand() *cobra.Command {
	var countsImages bool
	var stateLimit int
	var targetPath string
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
			path, removeRecording, err := recordHistoryTrace(command, path, targetPath)
			if err != nil {
				return input.NameFile(arguments[0], err)
			}
			defer removeRecording()
			count, err := runUntilInterrupt(command.Context(), func() (*big.Int, error) {
				if countsImages {
					hashes := map[digest.Hash]struct{}{}
					return sumExecutions(path, trace.ReadExecutionWithData, func(graph *persistence.Graph) (*big.Int, error) {
						return countImages(graph, stateLimit, hashes)
					})
				}
				return sumExecutions(path, trace.ReadExecution, func(graph *persistence.Graph) (*big.Int, error) {
					return statespace.CountStates(graph), nil
				})
			})
			if err != nil {
				return input.NameFile(arguments[0], err)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), count)
			return err
		},
	}
	addTargetFlag(command, &targetPath)
	command.Flags().BoolVar(&countsImages, "images", false, "count distinct images instead, by enumerating the states")
	command.Flags().IntVar(&stateLimit, "state-budget", defaultImageStateLimit, "refuse --images for a trace of more than `N` states")
	return command
}

// recordHistoryTrace returns the path of a temporary recording if path is a history trace, and otherwise path itself.
func recordHistoryTrace(command *cobra.Command, path, targetPath string) (recordedPath string, removeRecording func(), err error) {
	header, err := trace.ReadHeader(path)
	if err != nil || !header.IsHistory {
		return path, func() {}, err
	}
	target, err := (&input.Finder{Path: targetPath, Messages: command.ErrOrStderr()}).GetLocalTarget()
	if err != nil {
		return "", nil, err
	}
	client, err := protocol.StartTarget(command.Context(), target, target.Path)
	if err != nil {
		return "", nil, err
	}
	defer client.Close()
	directory, err := os.MkdirTemp("", "crashcut-count-")
	if err != nil {
		return "", nil, err
	}
	removeRecording = func() { _ = os.RemoveAll(directory) } // The count does not depend on it.
	recordedPath = filepath.Join(directory, "recorded"+input.TraceExtension)
	if err = client.RecordHistories(protocol.HistoryRequest{TracePath: path, OutputPath: recordedPath}); err != nil {
		removeRecording()
	}
	return recordedPath, removeRecording, err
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

// sumExecutions adds up the results of count for all executions of a trace file.
func sumExecutions(
	path string, read func(string, int) (*trace.Trace, error), count func(*persistence.Graph) (*big.Int, error),
) (*big.Int, error) {
	header, err := trace.ReadHeader(path)
	if err != nil {
		return nil, err
	}
	sum := new(big.Int)
	for index := range header.ExecutionCount {
		recorded, err := read(path, index)
		if err != nil {
			return nil, err
		}
		graph, err := persistence.Build(recorded)
		if err != nil {
			return nil, err
		}
		term, err := count(graph)
		if err != nil {
			return nil, err
		}
		sum.Add(sum, term)
	}
	return sum, nil
}

func countImages(graph *persistence.Graph, stateLimit int, hashes map[digest.Hash]struct{}) (*big.Int, error) {
	if stateCount := statespace.CountStates(graph); stateCount.Cmp(big.NewInt(int64(stateLimit))) > 0 {
		return nil, fmt.Errorf("--images enumerates all states, but the trace has %s and --state-budget is %d", render.FormatCount(report.NewCount(stateCount)), stateLimit)
	}
	imageCount, err := image.CountNewImages(graph, stateLimit, hashes)
	return big.NewInt(int64(imageCount)), err
}
