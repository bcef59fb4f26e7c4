package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

func addTargetFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "target", "",
		"the build `FILE` (default: the one that a trace or witness names, or else stripefs beside crashcut or on PATH)")
}

// newTargetFinder returns the finder for the value of --target. If the command has called addConfigFlag, the finder
// downloads a missing build to scratchDirectory, and confines it to that directory.
func newTargetFinder(command *cobra.Command, path, scratchDirectory string, messages io.Writer) *input.Finder {
	isDisabled, _ := command.Flags().GetBool("disable-sandbox")   // A command without the flag always confines.
	limits, _ := sandboxFlags{isDisabled: isDisabled}.getLimits() // It fails only for a readable path.
	fetchTarget := func(ctx context.Context, hash digest.Hash) (string, error) {
		targetPath := filepath.Join(scratchDirectory, "target-"+hash.String())
		return targetPath, downloadExecutable(ctx, command, hash, targetPath)
	}
	launcher := sandbox.Launcher{Limits: limits, ScratchDirectory: scratchDirectory}
	return &input.Finder{Path: path, Messages: messages, FetchTarget: fetchTarget, Launcher: launcher}
}

func downloadExecutable(ctx context.Context, command *cobra.Command, hash digest.Hash, path string) error {
	cluster, err := openCluster(command)
	if err != nil {
		return err
	}
	defer cluster.Close()
	content, err := cluster.DownloadBytes(ctx, hash)
	if err != nil {
		return err
	}
	return durable.WriteExecutable(path, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

// completeContracts asks the local target for its contracts.
func completeContracts(command *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
	target, err := input.FindTarget(command.Flag("target").Value.String())
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	declared, _ := new(input.Finder).DescribeTarget(command.Context(), target) // An error leaves no contracts.
	return declared.Contracts, cobra.ShellCompDirectiveNoFileComp
}
