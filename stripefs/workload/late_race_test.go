package workload

import (
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestTruncateInterruptsTheLastOfManyWrites(t *testing.T) {
	const source = `ranks = 32
def setup(io):
    io.write(io.create("/f"), 0, "older")
def run(io, rank):
    file = io.open("/f")
    if rank == 0:
        io.truncate(file, 0)
        return
    for _ in range(20):
        io.exists("/f")
    io.write(file, 0, "new")
`
	files := trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}}
	script := testutil.RequireValue(LoadScript(t.Context(), files))(t)
	endsWithRepeatedWrite := func(recorded *trace.Trace) bool {
		var ranks []int32
		for _, event := range slices.Backward(recorded.Events) {
			if event.Op == trace.Write || event.Op == trace.Truncate {
				ranks = append(ranks, recorded.Calls[event.Call].Rank)
			}
		}
		return ranks[1] == 0 && ranks[0] == ranks[2] &&
			slices.ContainsFunc(recorded.Execution.Races, func(race trace.Race) bool {
				return strings.HasPrefix(race.Description, "rank 0's truncate")
			})
	}
	if !slices.ContainsFunc(
		testutil.RequireValue(RecordExecutions(t.Context(), script, Options{}))(t),
		endsWithRepeatedWrite,
	) {
		t.Error("no execution has the whole truncate between the data and the size of the last write")
	}
}
