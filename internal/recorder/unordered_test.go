package recorder

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"sync"
	"testing"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
)

const serverVariable = "RECORD_TEST_SERVER"

// concurrencyCases are handlers with the error that each causes, as a regular expression, or "" for none.
var concurrencyCases = map[string]struct {
	handleRequest func(local disk.Disk)
	expected      string
}{
	"sleeping goroutine": {func(local disk.Disk) {
		go func() {
			time.Sleep(time.Hour)
			_ = local.Create("/late")
		}()
	}, `unordered_test.go:\d+: the goroutine of recorder\.\S+ outlives`},
	"joined goroutine that writes": {func(local disk.Disk) {
		var group sync.WaitGroup
		group.Go(func() { _ = local.Create("/parallel") })
		group.Wait()
	}, `unordered_test.go:\d+: \S+ uses the disk outside`},
	"joined goroutine that computes": {func(disk.Disk) {
		var group sync.WaitGroup
		group.Go(func() {})
		group.Wait()
	}, ""},
	"context with a timeout": {func(disk.Disk) {
		_, cancel := context.WithTimeout(context.Background(), time.Hour)
		cancel()
	}, ""},
}

func TestMain(m *testing.M) {
	name := os.Getenv(serverVariable)
	if name == "" {
		os.Exit(m.Run())
	}
	err := ServeProcess(os.Args[1], func(local disk.Disk) (wire.Handler, error) {
		return func(request []byte) ([]byte, error) {
			concurrencyCases[name].handleRequest(local)
			return request, nil
		}, nil
	})
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// recordOnProcess sends a request to a process with the server concurrencyCases[name].
func recordOnProcess(t *testing.T, name string) error {
	servers := []Server{{Name: "server", Model: "unordered", SectorSize: 512}}
	cluster, err := StartProcesses(t.Context(), servers, t.TempDir(), func(_ int, directory string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), ExecutablePath, directory)
		command.Env = append(os.Environ(), serverVariable+"="+name)
		return command
	})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Stop()
	_, err = Record(t.Context(), cluster.Endpoints, Job{RankCount: 1, Run: func(rank Rank) error {
		return createFile(rank, "/file")
	}})
	return err
}

func TestWorkThatCannotBeOrderedIsRefused(t *testing.T) {
	for name, testCase := range concurrencyCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := recordOnProcess(t, name)
			if (err == nil) != (testCase.expected == "") || err != nil && !regexp.MustCompile(testCase.expected).MatchString(err.Error()) {
				t.Errorf("got %v, expected %q", err, testCase.expected)
			}
		})
	}
}

func TestDirectCallOfAnotherServerIsRefused(t *testing.T) {
	servers := []Server{{Name: "primary", Model: "unordered", SectorSize: 512}, {Name: "mirror", Model: "unordered", SectorSize: 512}}
	var disks [2]disk.Disk
	endpoints, err := StartInProcess(servers, func(server int, local disk.Disk) (wire.Handler, error) {
		disks[server] = local
		return func(request []byte) ([]byte, error) {
			_ = disks[1].Create(string(request))
			return request, nil
		}, nil
	})
	if err == nil {
		_, err = Record(t.Context(), endpoints, Job{RankCount: 1, Run: func(rank Rank) error { return createFile(rank, "/file") }})
	}
	if err == nil || !regexp.MustCompile(`server mirror: .* uses the disk outside`).MatchString(err.Error()) {
		t.Errorf("got %v, expected a refusal", err)
	}
}

func TestProfileOfAnotherServerDoesNotHideALaterGoroutine(t *testing.T) {
	first, second := newOrderMonitor(), newOrderMonitor()
	first.runOrdered(func() {})
	second.runOrdered(func() {})
	if _, isFound := first.findGoroutine(); isFound {
		t.Fatal("the first server has a goroutine")
	}
	profileCount := goroutineProfile.count.Load()
	if _, isFound := second.findGoroutine(); isFound || goroutineProfile.count.Load() != profileCount {
		t.Fatalf("isFound is %t after %d profiles, expected false after %d", isFound, goroutineProfile.count.Load(), profileCount)
	}
	second.runOrdered(func() { go func() { <-t.Context().Done() }() })
	if _, isFound := second.findGoroutine(); !isFound {
		t.Error("the goroutine of the second server is not found")
	}
}
