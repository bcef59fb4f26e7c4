package target

import (
	"strings"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// callWithoutDescriptors runs call while this process can open no file.
func callWithoutDescriptors(call func()) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}); err != nil {
		return err
	}
	call()
	return syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
}

func TestResourceErrorDuringAReplayIsNoVerdict(t *testing.T) {
	graph := testutil.RequireValue(persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, nil, nil)))(t)
	replayRecovery := func(run func(task.Context, string) error) (protocol.ReplayResult, error) {
		s := &service{graph: graph, program: task.Program{Recovery: []task.Phase{{Name: "repair", Keys: []string{""}, Run: run}}}}
		return s.Replay(protocol.ReplayRequest{Set: graph.NewSet(), Directory: t.TempDir()})
	}
	_, err := replayRecovery(func(context task.Context, _ string) error {
		return callWithoutDescriptors(func() { _ = context.GetDisk(0).Create("/a") })
	})
	if err == nil || !strings.Contains(err.Error(), syscall.EMFILE.Error()) {
		t.Errorf("error is %v, expected the EMFILE that recovery ignored", err)
	}
	result, err := replayRecovery(func(context task.Context, _ string) error { return context.GetDisk(0).Unlink("/a") })
	if err != nil || len(result.Failures) != 1 {
		t.Errorf("error is %v and result %v, expected one failure for ENOENT", err, result)
	}
}
