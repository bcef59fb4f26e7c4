package schedules

import (
	"testing"

	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

func TestClassOfAMarkerBarrierHasAtMostOneProbe(t *testing.T) {
	t.Parallel()
	const source = `ranks = 3
def run(io, rank):
    io.close(io.create("/%d" % rank))
    for _ in range(100):
        count = len(io.list_dir("/"))
        if count == ranks:
            break
    count == ranks or fail("timeout")
`
	servers := testutil.RequireValue(workload.Options{}.GetServers())(t)
	loaded := testutil.RequireValue(workload.LoadScript(t.Context(), trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}}))(t)
	classes := loaded.NewJob(t.Context()).NewClassRecorder(func() ([]recorder.Endpoint, error) { return workload.StartServers(servers) })
	for search := schedule.NewSearch(0); !search.GetBound().IsComplete; {
		search.Lead = -1
		for _, next := range search.TakeTasks() {
			class := testutil.RequireValue(classes.RecordClass(t.Context(), next))(t)
			if search.AddResult(class.Result); class.ProbeCount > 1 {
				t.Fatalf("a class has ProbeCount %d, expected at most 1", class.ProbeCount)
			}
		}
	}
}
