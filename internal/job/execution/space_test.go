package execution

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/job"
)

const smallFileSystemVariable = "CRASHCUT_TEST_SMALL_FILE_SYSTEM"

// getSmallFileSystem returns a tmpfs of 96 MiB, or "" after it has run the test in a child process that has one.
func getSmallFileSystem(t *testing.T) string {
	t.Helper()
	if directory := os.Getenv(smallFileSystemVariable); directory != "" {
		if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=96m"); err != nil {
			t.Fatal(err)
		}
		return directory
	}
	child := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), smallFileSystemVariable+"="+t.TempDir())
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return ""
}

func TestOnlyTheUnitThatFillsTheScratchDirectoryIsStopped(t *testing.T) {
	root := getSmallFileSystem(t)
	if root == "" {
		return
	}
	execute := func(executor func(context.Context, string) error) error {
		_, err := Runner{ScratchRoot: root, Timeout: time.Minute,
			Executor: func(ctx context.Context, _ job.Spec, _ job.Unit, environment job.Environment) (job.Result, error) {
				return job.Result{}, executor(ctx, environment.GetScratchDirectory())
			}}.Execute(t.Context(), job.Spec{}, job.Unit{})
		return err
	}
	var writerError error
	concurrentUnitError := execute(func(context.Context, string) error {
		writerError = execute(func(ctx context.Context, directory string) error {
			_ = os.WriteFile(filepath.Join(directory, "debug.log"), make([]byte, 100<<20), 0o600)
			<-ctx.Done()
			return nil
		})
		return nil
	})
	if !errors.Is(writerError, job.ErrScratchFull) || errors.Is(writerError, ErrEnvironment) || concurrentUnitError != nil {
		t.Errorf("the writer ended with %v and the other unit with %v, expected only the writer's ErrScratchFull", writerError, concurrentUnitError)
	}
}
