package worker

import (
	"log"
	"os"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

const executorArgument = "executor"

// TestMain lets the test binary act as an executor.
func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != executorArgument {
		os.Exit(m.Run())
	}
	if err := ServeExecutor(executeScript); err != nil {
		log.Fatal(err)
	}
}

func TestUnitThatAllocatesOutsideItsSandboxIsStopped(t *testing.T) {
	f := startFixture(t, Config{Sandbox: &sandbox.Limits{MemoryBytes: 32 << 20, ScratchBytes: 1 << 30}})
	f.requireFailure(f.grantUnit("large", "allocate"), "memory limit of 32 MiB", false)
	result := f.requireCompletion(f.grantUnit("next", "head -c 3000000 /dev/zero")).Result
	if expected := digest.HashBytes(make([]byte, 3_000_000)); result.Children[0].Blobs[0] != expected {
		t.Errorf("the output has the hash %s, expected %s", result.Children[0].Blobs[0], expected)
	}
}
