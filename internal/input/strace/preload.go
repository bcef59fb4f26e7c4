package strace

import (
	"bytes"
	"context"
	_ "embed"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
)

//go:embed preload/preload.c
var preloadSource []byte

// installLibraries compiles the preloaded library in directory, and the MPI profile if program may start MPI ranks. It returns
// the variables that load them. listMPICoverage reports a missing profile.
func installLibraries(ctx context.Context, directory, program string) []string {
	preloadPath, profilePath := filepath.Join(directory, "preload.so"), filepath.Join(directory, "profile.so")
	if compileLibrary(ctx, preloadPath, preloadSource) != nil {
		return nil
	}
	variables := []string{"LD_PRELOAD=" + os.Getenv("LD_PRELOAD") + ":" + preloadPath, "ASAN_OPTIONS=verify_asan_link_order=0:" + os.Getenv("ASAN_OPTIONS")}
	if _, err := exec.LookPath("mpiexec"); err != nil && !launcherPattern.MatchString(filepath.Base(program)) ||
		compileLibrary(ctx, profilePath, mpiProfileSource) != nil {
		return variables
	}
	return append(variables, "CRASHCUT_MPI_PROFILE="+profilePath)
}

func compileLibrary(ctx context.Context, libraryPath string, source []byte) error {
	compiler := exec.CommandContext(ctx, "cc", "-std=gnu11", "-shared", "-fPIC", "-DLAUNCHER_PATTERN="+strconv.Quote(launcherPattern.String()),
		"-o", libraryPath, "-x", "c", "-", "-ldl")
	compiler.Stdin = bytes.NewReader(source)
	return compiler.Run()
}
