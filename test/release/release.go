// Package release builds the programs of the previous release from the repository's history, for upgrade tests.
package release

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// Commit identifies the previous release. Tags are not copied with every clone.
const Commit = "0a65bac"

// ErrNoHistory means that git is missing, or that the working directory is not in a clone that has Commit.
var ErrNoHistory = errors.New("commit " + Commit + " is not available")

// BuildPrograms writes the release's crashcut and stripefs to outputDirectory, which is absolute.
func BuildPrograms(ctx context.Context, outputDirectory string) error {
	sourceDirectory, err := os.MkdirTemp("", "crashcut-release-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(sourceDirectory)
	const extractScript = `cd "$(git rev-parse --show-toplevel)" && git archive --output "$2/source.tar" "$1" && tar -C "$2" -xf "$2/source.tar"`
	if output, err := exec.CommandContext(ctx, "sh", "-c", extractScript, "sh", Commit, sourceDirectory).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %w: %s", ErrNoHistory, err, output)
	}
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-ldflags=-s -w", "-o", outputDirectory+"/", "./cmd/...")
	build.Dir = sourceDirectory
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build commit %s: %w\n%s", Commit, err, output)
	}
	return nil
}

// PatternNames lists the patterns of the night generator that the release can record.
var PatternNames = strings.Fields(`
	append_log archive_copy archive_move auto_fox cesm checksummed_log directory_rotation juicefs
	library_file_per_rank library_shared_file lightning minio mpas netcdf orbax preallocation pytorch scr strided
	veloc write_ahead_log zarr_append zarr_overwrite`)
