package recorder

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/recorder/callsite"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// startFileServer starts a server that creates the file that each request names, with that content.
func startFileServer(t *testing.T) []Endpoint {
	t.Helper()
	endpoints, err := StartInProcess([]Server{{Name: "server", Model: trace.DefaultModel, SectorSize: 512}}, func(_ int, local disk.Disk) (wire.Handler, error) {
		return func(request []byte) ([]byte, error) {
			name := string(request)
			return request, errors.Join(local.Create(name), local.WriteAt(name, request, 0), local.SetAttribute(name, "user.a", "1"), local.Trim(name, 100))
		}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return endpoints
}

func createFile(rank Rank, name string) error {
	_, err := rank.Exchange([]wire.Request{{Message: []byte(name)}})
	return err
}

func TestUnrecordedChangesAreDetected(t *testing.T) {
	for expected, change := range map[string]func(disk.Disk) error{
		"/ has the entries":           func(d disk.Disk) error { return d.Mkdir("/other") },
		"/file has the size":          func(d disk.Disk) error { return d.Truncate("/file", 1) },
		"/file differs":               func(d disk.Disk) error { return d.WriteAt("/file", []byte("x"), 1) },
		"/file has the values of use": func(d disk.Disk) error { return d.SetAttribute("/file", "user.a", "2") },
	} {
		endpoints := startFileServer(t)
		_, err := Record(t.Context(), endpoints, Job{RankCount: 1, Run: func(rank Rank) error {
			return errors.Join(createFile(rank, "/file"), change(endpoints[0].Disk))
		}})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected %q", err, expected)
		}
	}
}

func TestFailedCallsAreLeftOut(t *testing.T) {
	recorded, err := Record(t.Context(), startFileServer(t), Job{RankCount: 1, Run: func(rank Rank) error {
		rank.BeginCall("outer", callsite.GetCaller(0))
		rank.BeginCall("failed", Site{})
		err := createFile(rank, "/file")
		rank.BeginCall("inner", Site{})
		rank.EndCall(Call{}, true)
		rank.EndCall(Call{}, false)
		rank.EndCall(Call{}, true)
		return err
	}})
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, event := range recorded.Events {
		actual = append(actual, fmt.Sprint(event.Call))
	}
	for _, call := range recorded.Calls {
		actual = append(actual, fmt.Sprintf("%s(%d):%d-%d", call.Name, call.Parent, call.Begin, call.End))
	}
	if expected := "0 0 0 0 0 0 0 0 1 1 0 outer(-1):0-10 inner(0):8-9"; strings.Join(actual, " ") != expected {
		t.Errorf("recorded %q, expected %q", actual, expected)
	}
	if site := recorded.Sites[recorded.Calls[0].Site]; site.Function != "recorder.TestFailedCallsAreLeftOut" || site.File != "internal/recorder/record_test.go" {
		t.Errorf("the site is %v", site)
	}
}

// gatherIndexes checks that AllGather returns each rank's value.
func gatherIndexes(rank Rank) error {
	values, err := rank.AllGather("test", []byte{byte(rank.GetIndex())})
	if actual := fmt.Sprint(values); err == nil && actual != "[[0] [1] [2]]" {
		return fmt.Errorf("gathered %s", actual)
	}
	return err
}

func TestOnlyAllGatherOrdersRanks(t *testing.T) {
	recorded, err := Record(t.Context(), startFileServer(t), Job{RankCount: 3, Run: func(rank Rank) error {
		rank.Mark("before")
		defer rank.Mark("after")
		return gatherIndexes(rank)
	}})
	if err != nil {
		t.Fatal(err)
	}
	order, err := trace.BuildOrder(recorded)
	if err != nil {
		t.Fatal(err)
	}
	pairCount := 0
	for a, first := range recorded.Events {
		for b, second := range recorded.Events {
			if first.Op != trace.Mark || second.Op != trace.Mark || a == b {
				continue
			}
			pairCount++
			if expected := first.Name == "before" && second.Name == "after"; order.HappensBefore(int32(a), int32(b)) != expected {
				t.Errorf("the order of %+v and %+v is not %v", first, second, expected)
			}
		}
	}
	if pairCount != 30 {
		t.Errorf("%d pairs of marks, expected 30", pairCount)
	}
}

func TestRunUntraced(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	keyPath := filepath.Join(t.TempDir(), "key")
	if err := wire.EnsureKeyFile(keyPath); err != nil {
		t.Fatal(err)
	}
	key, err := wire.ReadKey(keyPath)
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = wire.Serve(t.Context(), key.NewListener(listener), nil) }() // It gets no request.
	addresses := []string{listener.Addr().String()}
	gatherTwice := func(rank Rank) error { return errors.Join(gatherIndexes(rank), gatherIndexes(rank)) }
	if err := RunUntraced(t.Context(), key, addresses, Job{RankCount: 3, Run: gatherTwice}); err != nil {
		t.Error(err)
	}
	err = RunUntraced(t.Context(), key, addresses, Job{RankCount: 3, Run: func(rank Rank) error {
		if rank.GetIndex() == 1 {
			return nil
		}
		return gatherIndexes(rank)
	}})
	if err == nil || !strings.Contains(err.Error(), "deadlock: rank 1") {
		t.Errorf("got %v, expected a deadlock", err)
	}
}
