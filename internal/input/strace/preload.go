package strace

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

var (
	//go:embed preload/preload.c
	preloadSource []byte
	//go:embed preload/restart.c
	restartSource []byte
)

// librarySet holds the preloaded libraries in memory. Their paths in /proc load whatever the name and the mount options of TMPDIR.
type librarySet struct{ files []*os.File }

// installLibraries compiles the libraries in directory, and returns the variables and the arguments of strace that load them. Those for
// MPI are omitted unless program may start ranks. listMPICoverage reports a missing profile.
func (s *librarySet) installLibraries(ctx context.Context, directory, program string) (variables, arguments []string) {
	preload := "LD_PRELOAD" // Without a value, strace removes the variable.
	if value, exists := os.LookupEnv(preload); exists {
		preload += "=" + value
	}
	if restartPath, err := s.compileLibrary(ctx, directory, restartSource); err == nil {
		variables = []string{"LD_PRELOAD=" + restartPath}
	}
	if _, err := exec.LookPath("mpiexec"); err == nil || launcherPattern.MatchString(filepath.Base(program)) {
		preloadPath, err := s.compileLibrary(ctx, directory, preloadSource)
		if profilePath, profileErr := s.compileLibrary(ctx, directory, mpiProfileSource); errors.Join(err, profileErr) == nil {
			preload = "LD_PRELOAD=" + os.Getenv("LD_PRELOAD") + ":" + preloadPath
			variables = append(variables, "CRASHCUT_MPI_PROFILE="+profilePath, "ASAN_OPTIONS=verify_asan_link_order=0:"+os.Getenv("ASAN_OPTIONS"))
		}
	}
	return variables, []string{"-E", preload}
}

// compileLibrary returns a path that is valid until Close.
func (s *librarySet) compileLibrary(ctx context.Context, directory string, source []byte) (string, error) {
	outputPath := filepath.Join(directory, "library.so")
	if err := os.WriteFile(filepath.Join(directory, "versions"), []byte("CRASHCUT {};"), 0o600); err != nil { // For the MPI profile.
		return "", err
	}
	compiler := exec.CommandContext(ctx, "cc", "-std=gnu11", "-shared", "-fPIC", "-DLAUNCHER_PATTERN="+strconv.Quote(launcherPattern.String()),
		"-Xlinker", "--version-script="+filepath.Join(directory, "versions"), "-o", outputPath, "-x", "c", "-", "-ldl")
	compiler.Stdin = bytes.NewReader(source)
	if err := compiler.Run(); err != nil {
		return "", err
	}
	content, err := os.ReadFile(outputPath)
	if err != nil {
		return "", err
	}
	descriptor, err := unix.MemfdCreate("crashcut-library", unix.MFD_CLOEXEC)
	if err != nil {
		return "", err
	}
	file := os.NewFile(uintptr(descriptor), fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor))
	s.files = append(s.files, file)
	_, err = file.Write(content)
	return file.Name(), err
}

// Close frees the libraries.
func (s *librarySet) Close() {
	for _, file := range s.files {
		_ = file.Close() // The content is discarded.
	}
}
