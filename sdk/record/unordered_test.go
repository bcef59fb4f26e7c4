package record

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/test/testutil"
)

const serverVariable = "RECORD_TEST_SERVER"

var handledRequestCount int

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
	}, `unordered_test.go:\d+: the goroutine of record\.\S+ outlives`},
	"timer": {func(local disk.Disk) {
		time.AfterFunc(time.Hour, func() { _ = local.Create("/late") })
	}, `unordered_test.go:\d+: the time.AfterFunc`},
	"late timer": {func(local disk.Disk) {
		if handledRequestCount++; handledRequestCount > sharedTrackedRequestCount {
			time.AfterFunc(time.Hour, func() { _ = local.Create("/late") })
		}
	}, ""},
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

// recordOnProcess sends requestCount requests to a process with the server concurrencyCases[name].
func recordOnProcess(t *testing.T, name string, requestCount int) error {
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
	_, err = Record(t.Context(), cluster.Endpoints, Job{RankCount: 1, Run: func(rank Rank) (err error) {
		for index := 0; err == nil && index < requestCount; index++ {
			err = createFile(rank, "/file")
		}
		return err
	}})
	return err
}

func TestAfterFuncOfALateRequestIsRefused(t *testing.T) {
	if err := recordOnProcess(t, "late timer", sharedTrackedRequestCount+1); err == nil || !strings.Contains(err.Error(), "time.AfterFunc") {
		t.Errorf("got %v, expected a refusal of time.AfterFunc", err)
	}
}

func TestLateRequestInProcessIsSearchedForAfterFunc(t *testing.T) {
	tracking := newTimerTracking(sharedTimerTracking.requestLimit)
	var violation error
	for index := range sharedTrackedRequestCount + 1 {
		if tracking.beginRequest([]byte("/file")) {
			endTrackedRequest()
		} else {
			violation = fmt.Errorf("request %d is not tracked", index)
		}
	}
	testutil.ExpectKnownBug(t, "StartInProcess searches only the first requests for time.AfterFunc", violation)
}

func TestWorkThatCannotBeOrderedIsRefused(t *testing.T) {
	for name, testCase := range concurrencyCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := recordOnProcess(t, name, 1)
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
