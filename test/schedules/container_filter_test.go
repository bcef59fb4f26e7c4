package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// containerFilterSource takes the value of selected, and the first statement for each name that passes the filter.
const containerFilterSource = `ranks = 2
def setup(io):
  io.create("/a1")
  io.write(io.create("/file", stripe_count = %d, stripe_size = %d), 0, "o" * %d)
def run(io, rank):
  if rank == 1:
    io.create("/a2")
    io.create("/b1")
    return
  selected = %s
  alias = selected
  def extend(name):
    selected.append(name)
  for name in io.list_dir("/"):
    if name in selected:
      %s
      io.mark(name)
`

func TestFilterOnAContainerHasTheCrashesOfAllInterleavings(t *testing.T) {
	t.Parallel()
	for _, c := range [][2]string{
		{`["a1", "b1"]`, "pass"},
		{`("a2",)`, `io.attempt(io.unlink, "/" + name)`},
		{`{"b1": [None, 1]}`, "pass"},
		{`["a1"]`, `selected.append("a2")`},
		{`["a1"]`, `alias += ["a2"]`},
		{`["a1"]`, `alias[0] = "b1"`},
		{`{"a1": 1}`, `alias["b1"] = 1`},
		{`["a1"]`, `extend("b1")`},
		{`["a1"]`, `[0 for alias[0] in ["a2"]]`},
	} {
		generated := styledScript{rankCount: 2, directory: "/", initialNames: 1 << slices.Index(modelNames, "a1")}
		generated.source = fmt.Sprintf(containerFilterSource, stripeCount, stripeSize, stripeCount*stripeSize, c[0], c[1])
		expected := testutil.RequireValue(enumerateInterleavings(generated, referenceStateLimit))(t)
		source := trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(generated.source)}}
		s := styledSearch{t: t, generated: generated, servers: testutil.RequireValue(workload.Options{}.GetServers())(t)}
		job := testutil.RequireValue(workload.LoadScript(t.Context(), source))(t).NewJob(t.Context())
		s.recorder = job.NewClassRecorder(func() ([]recorder.Endpoint, error) { return workload.StartServers(s.servers) })
		s.compareSearch(expected, false)
		s.compareSearch(expected, true)
	}
}

func TestFilterOnAContainerIgnoresOtherNames(t *testing.T) {
	t.Parallel()
	const source = `ranks = 4
def setup(io):
  io.create("/old")
def run(io, rank):
  if rank > 0:
    io.create("/new%d" % rank)
    return
  expired = EXPIRED
  for name in io.list_dir("/"):
    if name in expired:
      io.unlink("/" + name)
`
	for _, expired := range []string{`["old"]`, `("old", "older")`, `json.decode('{"old": [1, null]}')`} {
		if count := countClasses(t, strings.Replace(source, "EXPIRED", expired, 1)); count != 1 {
			t.Errorf("a filter on %s gives %d classes, expected 1", expired, count)
		}
	}
}
