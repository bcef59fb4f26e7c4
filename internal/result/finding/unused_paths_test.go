package finding

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// buildNamespaceTrace returns a trace with the calls "NAME PATH [NEW_PATH]", which commas separate, and a check that tests condition.
// A call with the prefix "setup " belongs to setup.
func buildNamespaceTrace(calls, condition string) *trace.Trace {
	source := "def check(io):\n    if " + condition + ":\n        fail('tmp')\n"
	built := &trace.Trace{Workload: trace.Workload{Main: "job.star", Files: map[string][]byte{"job.star": []byte(source)}}}
	for call := range strings.SplitSeq(calls, ",") {
		call, isInSetup := strings.CutPrefix(strings.TrimSpace(call), "setup ")
		fields := append(strings.Fields(call), "")
		built.Calls = append(built.Calls, trace.Call{Name: fields[0], Path: fields[1], NewPath: fields[2]})
		if isInSetup {
			built.Calls[len(built.Calls)-1].Begin = trace.None
		}
	}
	return built
}

func TestUnusedPathsAreThoseThatTheCheckCanLookFor(t *testing.T) {
	const publication = "mkdir /tmp, create /tmp/done, rename /tmp /out"
	for _, test := range []struct{ condition, earlier, current, expected string }{
		{`io.exists("/done")`, "create /done", "create /done.marker", "/done"},
		{`io.exists("/done")`, "create /data, create /done", "create /data", "/done"},
		{`io.exists("/done.%d" % 1)`, "create /done.1", "create /done.01", "/done.1"},
		{`io.exists("/{}/{}".format("out", "do" + "ne"))`, publication, "mkdir /tmp, create /tmp/end, rename /tmp /out", "/out/done"},
		{`io.exists("/out/done")`, publication, "mkdir /tmp, create /tmp/done, rename /tmp /result", "/out"},
		{`io.exists("/done")`, "create /done, rename /done /old", "create /end, rename /end /old", "/done"},
		{`"done" in io.list_dir("/")`, "create /done", "create /end", "/done"},
		{`[n for n in io.list_dir("/") if n.endswith(".ok")]`, "create /step.ok", "create /step.okay", "/step.ok"},
		{`[n for n in io.list_dir("/") if io.exists("/" + n + "/done")]`, "mkdir /a, create /a/done", "mkdir /b, create /b/end", "/a/done"},
		{`[n for n in io.list_dir("/") if io.exists("/" + n + "/done")]`, "mkdir /a, create /a/done", "mkdir /b, create /b/done", ""},
		{`io.exists("/out/done")`, publication, "mkdir /out.tmp, create /out.tmp/done, rename /out.tmp /out", ""},
		{`io.exists("/out/done")`, publication, "mkdir /tmp, create /tmp/new, mkdir /out, rename /tmp/new /out/done", ""},
		{`io.read_file("/state")`, "create /state.tmp, rename /state.tmp /state", "create /state.new, rename /state.new /state", ""},
		{`io.read_file("/state")`, "create /state.tmp, rename /state.tmp /state", "create /.staging, rename /.staging /state", ""},
		{`io.read_file("/state")`, "create /state.tmp, rename /state.tmp /state", "create /state", ""},
		{`io.read_file("/state")`, "create /state", "create /state.tmp, rename /state.tmp /state", ""},
		{`io.exists("/done")`, "setup create /done, unlink /done, create /done", "setup create /done, unlink /done, create /end", "/done"},
		{`io.exists("/done")`, "setup create /done, unlink /done, create /done", "setup create /done, rename /done /old, create /end", "/done"},
		{`io.exists("/done")`, "setup create /done, create /done", "setup create /done, unlink /done, create /done", ""},
		{`io.exists("/done")`, "setup create /done, unlink /done", "setup create /done, unlink /done, create /end", ""},
		{`io.read_file("/state")`, "setup create /state, create /state", "setup create /state, write /state", ""},
		{`io.read_file("/state")`, "setup create /state, create /state", "setup create /state, create /new, rename /new /state", ""},
	} {
		earlier, current := buildNamespaceTrace(test.earlier, test.condition), buildNamespaceTrace(test.current, test.condition)
		if actual := strings.Join(ListUnusedPaths(report.Finding{}, earlier, current), " "); actual != test.expected {
			t.Errorf("%s, after %q instead of %q: the paths are %q, expected %q", test.condition, test.current, test.earlier, actual, test.expected)
		}
	}
}
