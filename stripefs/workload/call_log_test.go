package workload

import (
	"reflect"
	"testing"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestRepeatedCallsGiveTheExecutionsOfTheInterpreter(t *testing.T) {
	source := trace.Workload{Main: "a.star", ExecutionLimit: 24, Files: map[string][]byte{"a.star": []byte(`
ranks = 4
def setup(io):
    io.write(io.create("/shared"), 0, "----")
def save(io, file, value):
    io.write(data = str(value), offset = io.size("/shared"), handle = file)
def run(io, rank):
    own, shared = io.create("/%d" % rank, stripe_count = 2), io.open("/shared")
    io.write(shared, rank, str(rank))
    for step in range(2):
        if rank == 0:
            names = io.list_dir("/")
            names.pop()
            save(io, own, names)
        elif rank == 1:
            save(io, own, io.crc32(io.read(shared, 0, 4)))
        save(io, own, rank > 1 and io.attempt(lambda: io.close(io.open("/%d" % (5 - rank)))))
        io.checkpoint("/c", step, io.pattern("p", 10))
        io.mark("saved")
`)}}
	script, servers := testutil.RequireValue(LoadScript(t.Context(), source))(t), testutil.RequireValue(Options{}.GetServers())(t)
	recordJob := func(job record.Job) []*record.Trace {
		return testutil.RequireValue(RecordOnEndpoints(t.Context(), testutil.RequireValue(StartServers(servers))(t), job, source))(t)
	}
	interpreted := script.NewJob(t.Context())
	interpreted.Run = func(rank record.Rank) error { return script.NewJob(t.Context()).Run(rank) } // A new job has no log.
	actual, expected := recordJob(script.NewJob(t.Context())), recordJob(interpreted)
	if len(actual) != 24 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the %d executions differ from the %d of the interpreter", len(actual), len(expected))
	}
}
