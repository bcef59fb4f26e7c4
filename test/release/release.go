// Package release builds the programs of earlier releases from the repository's history, for upgrade tests.
package release

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
)

// Commits identifies the releases, oldest first. Tags are not copied with every clone.
var Commits = []string{"0a65bac", "36b1068", "0f8e7ff", "71c2008"}

// The release from which a cluster upgrades while it works, and its version.Engine. It is not among Commits, whose
// clusters must stop.
const (
	RollingCommit = "76ef93c"
	RollingEngine = "6"
)

// LatestEngine is the version.Engine of the latest release. The descriptions in testdata are final up to it.
const LatestEngine = "9"

// ErrNoHistory means that git is missing, or that the working directory is not in a clone that has the commit.
var ErrNoHistory = errors.New("the commit of the release is not available")

// BuildPrograms writes the crashcut and stripefs of commit to outputDirectory, which is absolute.
func BuildPrograms(ctx context.Context, commit, outputDirectory string) error {
	sourceDirectory, err := os.MkdirTemp("", "crashcut-release-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(sourceDirectory)
	const extractScript = `cd "$(git rev-parse --show-toplevel)" && git archive --output "$2/source.tar" "$1" && tar -C "$2" -xf "$2/source.tar"`
	if output, err := exec.CommandContext(ctx, "sh", "-c", extractScript, "sh", commit, sourceDirectory).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %w: %s", ErrNoHistory, err, output)
	}
	build := exec.CommandContext(ctx, "go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", outputDirectory+"/", "./cmd/...")
	build.Dir = sourceDirectory
	build.Env = append(os.Environ(), "CGO_ENABLED=0") // As in `make build`, whose libraries are then cached.
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build commit %s: %w\n%s", commit, err, output)
	}
	return nil
}

// HasPattern reports whether the night generator of commit has the pattern, so that its programs can record it.
func HasPattern(ctx context.Context, commit, pattern string) bool {
	return slices.ContainsFunc([]string{"patterns/", "restart_patterns/"}, func(directory string) bool {
		return exec.CommandContext(ctx, "git", "cat-file", "-e", commit+":bench/night/"+directory+pattern+".star").Run() == nil
	})
}
