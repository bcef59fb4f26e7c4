package recorder

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// hostedHandler handles a request, which is a path, on one of two servers.
type hostedHandler func(server int, local disk.Disk, host wire.Host, path string) error

// recordPaths returns the executions in which each rank sends its paths to the server 0.
func recordPaths(t *testing.T, handle hostedHandler, paths ...[]string) ([]*Trace, error) {
	return recordIdlePaths(t, 0, handle, paths...)
}

func recordIdlePaths(t *testing.T, idle time.Duration, handle hostedHandler, paths ...[]string) ([]*Trace, error) {
	servers := []Server{{Name: "s0", Model: "unordered", SectorSize: 512}, {Name: "s1", Model: "unordered", SectorSize: 512}}
	startServers := func() ([]Endpoint, error) {
		return StartInProcess(servers, func(server int, local disk.Disk, host wire.Host) (wire.Handler, error) {
			return func(request []byte) ([]byte, error) { return request, handle(server, local, host, string(request)) }, nil
		})
	}
	endpoints, err := startServers()
	if err != nil {
		t.Fatal(err)
	}
	return RecordExecutions(t.Context(), endpoints, startServers, Job{RankCount: len(paths), IdleDuration: idle, Run: func(rank Rank) (err error) {
		for index := 0; err == nil && index < len(paths[rank.GetIndex()]); index++ {
			err = createFile(rank, paths[rank.GetIndex()][index])
		}
		return err
	}}, 0)
}

// listHistories returns the sorted distinct sequences of disk calls of all executions. It also tests determinism.
func listHistories(t *testing.T, handle hostedHandler, paths ...[]string) (histories []string) {
	executions, err := recordPaths(t, handle, paths...)
	if repeated, _ := recordPaths(t, handle, paths...); err != nil || !reflect.DeepEqual(executions, repeated) {
		t.Fatalf("the error is %v, or two recordings differ", err)
	}
	for _, recorded := range executions {
		var calls [2][]string
		for _, event := range recorded.Events {
			if text := fmt.Sprint(event.Op, event.Path); event.ConcurrentCount > 0 {
				calls[event.Process] = append(calls[event.Process], fmt.Sprint(text, "(concurrent)"))
			} else if event.Op.IsDiskCall() {
				calls[event.Process] = append(calls[event.Process], text)
			}
		}
		histories = append(histories, fmt.Sprint(calls))
	}
	slices.Sort(histories)
	return slices.Compact(histories)
}

func requireHistories(t *testing.T, actual []string, expected ...string) {
	t.Helper()
	for _, history := range expected {
		if !slices.Contains(actual, history) {
			t.Errorf("no execution has %s; they have:\n%s", history, strings.Join(actual, "\n"))
		}
	}
}

func TestExecutionsVaryWhenTimersFire(t *testing.T) {
	requireHistories(t, listHistories(t, func(_ int, local disk.Disk, host wire.Host, path string) error {
		host.StartTimer(time.Hour, func() error { return local.Unlink(path) })
		return local.Create(path)
	}, []string{"/a", "/b"}), "[[create/a create/b unlink/a unlink/b] []]", "[[create/a unlink/a create/b unlink/b] []]")
}

func TestPeriodicTaskEndsWithTheRecording(t *testing.T) {
	skipIdlePeriodIfShort(t)
	histories := listHistories(t, func(_ int, local disk.Disk, host wire.Host, _ string) error {
		var syncPeriodically func() error
		syncPeriodically = func() error {
			host.StartTimer(time.Hour, syncPeriodically)
			return local.Syncfs()
		}
		host.StartTimer(time.Hour, syncPeriodically)
		return nil
	}, []string{"/a"})
	if count := strings.Count(histories[len(histories)-1], trace.Syncfs.String()); count != finalGenerationCount+1 {
		t.Errorf("the task ran %d times, expected %d", count, finalGenerationCount+1)
	}
}

func TestExecutionsReorderForwardedRequests(t *testing.T) {
	histories := listHistories(t, func(server int, local disk.Disk, host wire.Host, path string) error {
		if server == 0 {
			if _, err := host.Exchange([]wire.Request{{Server: 1, Message: []byte(path)}}); err != nil {
				return err
			}
		}
		return local.Create(path)
	}, []string{"/a"}, []string{"/b"})
	requireHistories(t, histories, "[[create/a create/b] [create/a create/b]]", "[[create/b create/a] [create/b create/a]]")
	if len(histories) < 3 {
		t.Errorf("the two servers have the same order in all of %q", histories)
	}
}

func TestConcurrentSyncDoesNotCoverLaterCalls(t *testing.T) {
	requireHistories(t, listHistories(t, func(_ int, local disk.Disk, host wire.Host, path string) error {
		if path == "/a" {
			host.StartTimer(0, func() error { return host.SyncConcurrently(local.Syncfs) })
		}
		return local.Create(path)
	}, []string{"/a", "/b"}), "[[create/a create/b syncfs(concurrent)] []]", "[[create/a create/b syncfs] []]")
}

func TestConcurrentSyncOutlastsTheRemovalOfItsFile(t *testing.T) {
	requireHistories(t, listHistories(t, func(_ int, local disk.Disk, host wire.Host, path string) error {
		if path == "/remove" {
			return local.Unlink("/a")
		}
		syncFiles := func() error { return errors.Join(local.Fsync("/a"), local.Fsync("/b")) }
		host.StartTimer(0, func() error {
			_ = host.SyncConcurrently(syncFiles) // It fails in the executions in which it follows the removal.
			return nil
		})
		return errors.Join(local.Create("/a"), local.Create("/b"))
	}, []string{"/create", "/remove"}), "[[create/a create/b unlink/a fsync/a(concurrent) fsync/b] []]")
}

func TestMisusedHostNamesTheLine(t *testing.T) {
	for expected, handle := range map[string]hostedHandler{
		"deadlock": func(_ int, _ disk.Disk, host wire.Host, _ string) error {
			return host.WaitUntil(func() bool { return false })
		},
		"create inside SyncConcurrently": func(_ int, local disk.Disk, host wire.Host, path string) error {
			return host.SyncConcurrently(func() error { return local.Create(path) })
		},
	} {
		_, err := recordPaths(t, handle, []string{"/a"})
		if err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "server_test.go:") {
			t.Errorf("got %v, expected %q with a line", err, expected)
		}
	}
}
