package web

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

const testEvents = `{"format": "crashcut-trace", "version": 1, "servers": [{"name": "s0", "model": "ext4-ordered", "sector_size": 512}]}
{"process": "s0", "op": "create", "path": "/a"}
`

// testSource is a cluster whose state a test sets.
type testSource struct {
	tracePath string

	mutex sync.Mutex
	jobs  []api.Job
	nodes api.NodeList
	// blobError is the result of GetBlobPath.
	blobError error
}

func newTestSource(t *testing.T) *testSource {
	s := &testSource{tracePath: filepath.Join(t.TempDir(), "events.jsonl")}
	if err := os.WriteFile(s.tracePath, []byte(testEvents), 0o600); err != nil {
		t.Fatal(err)
	}
	return s
}

// addJobs adds count jobs to the batch "day N" of the developer ada, which was submitted at noon UTC on January N.
func (s *testSource) addJobs(day, count int, status report.Status, summary report.Summary) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range count {
		id := fmt.Sprintf("%03d", len(s.jobs))
		s.jobs = append(s.jobs, api.Job{
			Report: report.Report{Name: "job-" + id, JobID: id, Status: status, Summary: summary}, Spec: job.Spec{Target: digest.Hash{byte(day)}},
			Developer: "ada", Batch: fmt.Sprint("day ", day), SubmittedAt: time.Date(2027, 1, day, 12, 0, 0, 0, time.UTC),
		})
	}
}

func (s *testSource) GetJobs(_ context.Context, query api.JobQuery) (list api.JobList, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	list.Revision = uint64(len(s.jobs))
	for _, current := range s.jobs[query.ChangedAfter:] {
		hasName := query.Name == current.Report.Name || query.Name == current.Report.JobID
		if hasName || current.Batch == query.Batch || slices.Contains(query.JobIDs, current.Report.JobID) {
			list.Jobs = append(list.Jobs, current)
		}
	}
	return list, nil
}

func (s *testSource) ListBatches(context.Context) (batches []api.Batch, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range s.jobs {
		if len(batches) == 0 || batches[0].Name != current.Batch {
			batches = slices.Insert(batches, 0, api.Batch{
				Name: current.Batch, Developer: current.Developer, SubmittedAt: current.SubmittedAt,
				JobCounts: map[report.Status]int{}, VerdictCounts: map[report.Verdict]int{},
			})
		}
		batches[0].JobCounts[current.Report.Status]++
		if current.Report.Status == report.Complete {
			batches[0].VerdictCounts[current.Report.GetVerdict()]++
		}
	}
	return batches, nil
}

func (s *testSource) GetCauses(context.Context, api.CauseQuery) ([]api.CauseHistory, error) {
	return nil, nil
}

func (s *testSource) ListNodes(context.Context) (api.NodeList, error) { return s.nodes, nil }

func (s *testSource) GetBlobPath(context.Context, digest.Hash) (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tracePath, s.blobError
}

// newFindings returns findings that have one title, and the source line ID.star:1.
func newFindings(ids ...string) (findings report.Findings) {
	for _, id := range ids {
		side := report.Operation{Call: "create", Path: "/" + strings.Repeat("long", 20), Source: id + ".star:1"}
		findings = append(findings, report.Finding{
			ID: id, Layer: "application", Title: "same title", Orderings: []report.Ordering{{Kind: report.Order, First: side, Second: side}},
			Message: "damage of " + id, Crash: &report.Crash{Cut: []int32{1}, Lost: []report.LostRange{{Count: 1}}},
		})
	}
	return findings
}

func sendRequest(handler http.Handler, method, path string) (status int, body string) {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(method, path, nil))
	return recorder.Code, recorder.Body.String()
}

func TestBatchIsComparedWithEarlierOnes(t *testing.T) {
	source := newTestSource(t)
	for day, id := range []string{"old", "recent", "future"} {
		source.addJobs(day+1, 1, report.Complete,
			report.Summary{Findings: report.Findings{{ID: id, Layer: "application"}}, Configuration: report.Configuration{WorkloadHash: id, Seed: "0"}})
	}
	source.addJobs(2, 1, report.Complete, report.Summary{Configuration: source.jobs[1].Report.Configuration})
	source.jobs[3].Report.Name = source.jobs[0].Report.Name
	const path = "/views/batch?developer=ada&name=day+2&baseline=day+1"
	_, body := sendRequest(NewHandler(source), http.MethodGet, path)
	for _, expected := range []string{`"change":"new"`, `"change":"absent"`, `"earlier_batches":[{"batch":"day 1","developer":"ada"}]`, `"revision":4`} {
		if !strings.Contains(body, expected) {
			t.Errorf("expected %s in %s", expected, body)
		}
	}
	if _, body := sendRequest(NewHandler(source), http.MethodGet, path+"&revision=4"); body != "null\n" {
		t.Errorf("an unchanged batch was sent again: %s", body)
	}
}

func TestViewsNeedTheToken(t *testing.T) {
	source := newTestSource(t)
	source.addJobs(1, 1, report.Complete, report.Summary{})
	handler := RequireToken("example.com", "secret", NewHandler(source))
	for request, expected := range map[string]int{
		"GET /": http.StatusOK, "GET /secret/": http.StatusOK, "GET /secret/views/cluster": http.StatusOK,
		"GET /views/cluster": http.StatusUnauthorized, "GET /wrong/views/cluster": http.StatusUnauthorized,
		"GET /secret/views/jobs/absent": http.StatusNotFound, "GET /secret/views/causes/absent": http.StatusNotFound,
		"GET /secret/metrics": http.StatusNotFound, "POST /secret/views/cluster": http.StatusMethodNotAllowed,
	} {
		method, path, _ := strings.Cut(request, " ")
		status, body := sendRequest(handler, method, path)
		if status != expected || strings.Contains(body, "secret") || strings.Contains(body, "day 1") != (request == "GET /secret/views/cluster") {
			t.Errorf("%s = %d %.100s, expected %d", request, status, body, expected)
		}
	}
}

func TestOwnerOfIPv6SocketIsFound(t *testing.T) {
	descriptor, err := syscall.Socket(syscall.AF_INET6, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Skip("IPv6 is unavailable:", err)
	}
	defer func() { _ = syscall.Close(descriptor) }()
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	address := listener.Addr().(*net.TCPAddr)
	if err := syscall.Connect(descriptor, &syscall.SockaddrInet6{Addr: [16]byte(address.IP.To16()), Port: address.Port}); err != nil {
		t.Skip("mapped addresses are unavailable:", err)
	}
	connection, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if userID, isListed := findClientOwner(connection); !isListed || userID != os.Geteuid() {
		t.Errorf("findClientOwner = %d, %t, expected user %d", userID, isListed, os.Geteuid())
	}
}

func TestOnlyTheUserAndRootMayConnect(t *testing.T) {
	for userID, isServed := range map[int]bool{os.Geteuid(): true, os.Geteuid() + 1: os.Geteuid() == 0} {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.Listener = UserListener{server.Listener, userID}
		server.Start()
		response, err := server.Client().Get(server.URL)
		if err == nil {
			err = response.Body.Close()
		}
		if server.Close(); (err == nil) != isServed {
			t.Errorf("the server of user %d answered user %d with the error %v", userID, os.Geteuid(), err)
		}
	}
}
