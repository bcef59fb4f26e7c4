package execution

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// executeUnit runs executor in a sandboxed environment, and checks that it leaves no scratch directory.
func executeUnit(t *testing.T, timeout time.Duration, executor func(context.Context, job.Environment) error) (job.Result, error) {
	t.Helper()
	runner := Runner{
		Blobs: NewLocalBlobs(t.TempDir()), ScratchRoot: t.TempDir(), Timeout: timeout,
		Sandbox: &sandbox.Limits{MemoryBytes: 1 << 30, ScratchBytes: 1 << 30},
		Executor: func(ctx context.Context, _ job.Spec, _ job.Unit, environment job.Environment) (job.Result, error) {
			err := executor(ctx, environment)
			return job.Result{Error: "result"}, err
		},
	}
	result, err := runner.Execute(t.Context(), job.Spec{}, job.Unit{})
	if entries, _ := os.ReadDir(runner.ScratchRoot); len(entries) > 0 {
		t.Errorf("%s remains in the scratch root", entries[0].Name())
	}
	return result, err
}

func TestCommandSeesOnlyRequestedBlobs(t *testing.T) {
	result, err := executeUnit(t, 0, func(ctx context.Context, environment job.Environment) error {
		other, otherError := environment.PutBlob(ctx, []byte("other"))
		script := "#!/bin/sh\nmkdir -p a/b && touch a/b/c && chmod 0 a/b a && test ! -e $(dirname $0)/" + other.String()
		hash, putError := environment.PutBlob(ctx, []byte(script))
		path, getError := environment.GetBlobPath(ctx, hash)
		return errors.Join(otherError, putError, getError, environment.NewCommand(ctx, path).Run())
	})
	if err != nil || result.Error != "result" {
		t.Fatalf("result %+v, error %v", result, err)
	}
}

func TestTimeoutKillsASpinningProgramAndDiscardsTheResult(t *testing.T) {
	result, err := executeUnit(t, 100*time.Millisecond, func(ctx context.Context, environment job.Environment) error {
		_ = environment.NewCommand(ctx, "/bin/sh", "-c", "while :; do :; done").Run()
		return nil
	})
	if !errors.Is(err, ErrTimeout) || result.Error != "" {
		t.Fatalf("result %+v, error %v, expected only ErrTimeout", result, err)
	}
}

func TestPanicBecomesAnError(t *testing.T) {
	if _, err := executeUnit(t, 0, func(context.Context, job.Environment) error { panic("message") }); err == nil || !strings.Contains(err.Error(), "panic: message") {
		t.Fatalf("error is %v", err)
	}
}

func TestMissingBlobIsAnEnvironmentError(t *testing.T) {
	_, err := executeUnit(t, 0, func(ctx context.Context, environment job.Environment) error {
		_, err := environment.GetBlobPath(ctx, digest.Hash{1})
		return err
	})
	if !errors.Is(err, ErrEnvironment) {
		t.Fatalf("error is %v, expected ErrEnvironment", err)
	}
}

func TestOnlyAbandonedScratchRootsAreRemoved(t *testing.T) {
	parent := t.TempDir()
	create := func() *ScratchRoot {
		root, err := CreateScratchRoot(parent)
		if err != nil {
			t.Fatal(err)
		}
		return root
	}
	inUse, abandoned, unrelated := create(), create(), filepath.Join(parent, scratchPrefix+"unrelated")
	if err := errors.Join(abandoned.lock.Close(), os.Mkdir(unrelated, 0o700), create().Close()); err != nil {
		t.Fatal(err)
	}
	for path, isExpected := range map[string]bool{inUse.Path: true, unrelated: true, abandoned.Path: false} {
		if _, err := os.Stat(path); (err == nil) != isExpected {
			t.Errorf("%s: expected to exist: %t, error: %v", path, isExpected, err)
		}
	}
	if err := inUse.Close(); err != nil {
		t.Error(err)
	}
}

func TestChangedInputFileIsNoLongerABlob(t *testing.T) {
	blobs, path := NewLocalBlobs(t.TempDir()), filepath.Join(t.TempDir(), "target")
	replaceFile := func(content string) {
		if err := durable.WriteFile(path, []byte(content)); err != nil {
			t.Fatal(err)
		}
	}
	replaceFile("first")
	hash, err := blobs.AddFile(path)
	if err != nil {
		t.Fatal(err)
	}
	replaceFile("first")
	if actual, _, err := blobs.Acquire(t.Context(), hash); actual != path || err != nil {
		t.Errorf("after a replacement with equal content: path %q, error %v", actual, err)
	}
	replaceFile("other build")
	if _, _, err := blobs.Acquire(t.Context(), hash); err == nil || !strings.Contains(err.Error(), path+" changed during the run") {
		t.Errorf("after a replacement with other content: error %v", err)
	}
}
