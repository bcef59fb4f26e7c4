package faults_test

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/test/testutil"
)

// mirror is a system of two servers that uses every method of wire.Host. Its fields hold what it has seen in one execution.
type mirror struct {
	// startImages has the content of the disk at each start of a server after the first two.
	startImages []string
	startCount  int
	// diskCallCount counts the disk calls of both servers, and lastError is the last error of a server or a rank.
	diskCallCount int
	lastError     error
	// requestCounts counts the requests that the servers have received from each rank.
	requestCounts [2]int
}

func formatDisk(local disk.Disk, name string) string {
	attribute, _ := local.GetAttribute(name, "user.version")
	if kind, _ := local.GetKind(name); kind == disk.File {
		size, _ := local.GetSize(name)
		data := make([]byte, size)
		_, _ = local.ReadAt(name, data, 0)
		return fmt.Sprintf("%s[%s %d %x]", name, attribute, size, xxh3.Hash(data))
	}
	children, _ := local.List(name)
	for index, child := range children {
		children[index] = formatDisk(local, path.Join(name, child))
	}
	return fmt.Sprint(name, children)
}

func (m *mirror) noteError(err error) {
	if err != nil {
		m.lastError = err
	}
}

func (m *mirror) startServer(server int, local disk.Disk, host wire.Host) (wire.Handler, error) {
	if m.startCount++; m.startCount > 2 {
		m.startImages = append(m.startImages, formatDisk(local, "/"))
	}
	local = &disk.Observed{Inner: local, Observe: func(disk.Call) { m.diskCallCount++ }}
	return func(request []byte) ([]byte, error) {
		name, isCopy := "/"+string(request[:1]), len(request) > 1
		if !isCopy {
			m.requestCounts[request[0]-'0']++
		}
		if kind, err := local.GetKind(name); err != nil || server == 1 && !isCopy {
			m.noteError(err)
			return []byte("skipped"), nil
		} else if kind == disk.File && name == "/1" {
			m.noteError(local.Unlink(name))
			return []byte("removed"), nil
		} else if kind == disk.File {
			m.noteError(errors.Join(local.Link(name, name+".old"), local.Rename(name, name+".new"), local.Truncate(name+".new", 10)))
			return []byte("moved"), nil
		}
		m.noteError(errors.Join(local.Create(name), local.WriteAt(name, []byte(strings.Repeat(name, 100)), int64(4000*server))))
		if server == 0 {
			_, err := host.Exchange([]wire.Request{{Server: 1, Message: []byte(name[1:] + " copy")}})
			m.noteError(errors.Join(err, host.SyncConcurrently(func() error { return local.Fsync(name) })))
		} else {
			m.noteError(local.Fdatasync(name))
			host.StartTimer(time.Second, func() error {
				m.noteError(errors.Join(local.SetAttribute(name, "user.version", "1"), local.Syncfs()))
				return nil
			})
		}
		return []byte("stored"), nil
	}, nil
}

func (m *mirror) runRank(rank recorder.Rank) error {
	message := fmt.Append(nil, rank.GetIndex())
	for _, requests := range [][]wire.Request{{{Server: 0, Message: message}, {Server: 1, Message: message}}, {{Server: 0, Message: message}}} {
		rank.BeginCall("store", instrument.GetCallerSite(0))
		_, err := rank.Exchange(requests)
		rank.EndCall(recorder.Call{Path: string(message)}, err == nil)
		m.noteError(err)
		_, _ = rank.AllGather("barrier", nil)
	}
	return nil
}

// recordFunction is a faults.RecordFunction that ends the test after an error.
type recordFunction func(faults.Fault) *faults.Execution

// searchFaults resets m for each execution.
func (m *mirror) searchFaults(t *testing.T, model string, search func(*faults.Execution, recordFunction)) {
	t.Helper()
	servers := []recorder.Server{{Name: "primary", Model: model, SectorSize: trace.PageSize}, {Name: "copy", Model: model, SectorSize: trace.PageSize}}
	startServers := func() ([]recorder.Endpoint, error) {
		*m = mirror{}
		return recorder.StartInProcess(servers, m.startServer)
	}
	searchFaults(t, startServers, recorder.Job{Run: m.runRank, RankCount: 2, ExpendableServers: []int{0, 1}}, search)
}

// searchFaults calls search with the baseline of job.
func searchFaults(t *testing.T, startServers func() ([]recorder.Endpoint, error), job recorder.Job, search func(*faults.Execution, recordFunction)) {
	t.Helper()
	ctx := faults.WithSearch(t.Context(), func(recordFault faults.RecordFunction) error {
		record := func(fault faults.Fault) *faults.Execution {
			execution, err := recordFault(fault)
			if err != nil {
				t.Fatalf("%+v: %v", fault, err)
			}
			return execution
		}
		search(record(faults.Fault{}), record)
		return nil
	})
	if _, err := recorder.RecordExecutions(ctx, nil, startServers, job, 0); err != nil {
		t.Fatal(err)
	}
}

func listFaults(t *testing.T, baseline *faults.Execution, kinds ...string) []faults.Fault {
	t.Helper()
	return testutil.RequireValue(faults.ListFaults(baseline, kinds))(t).Faults
}
