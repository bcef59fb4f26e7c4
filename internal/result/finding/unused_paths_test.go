package finding

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// buildNamespaceTrace returns a trace with the calls "NAME PATH [NEW_PATH]", which commas separate, and a check that tests condition.
// A call with the prefix "setup " belongs to setup. A write appends the data in place of NEW_PATH, and has the path with which its
// file was created.
func buildNamespaceTrace(calls, condition string) *trace.Trace {
	source := "def check(io):\n    if " + condition + ":\n        fail('tmp')\n"
	built := &trace.Trace{Workload: trace.Workload{Main: "job.star", Files: map[string][]byte{"job.star": []byte(source)}}}
	fileIDs, sizes := map[string]uint64{}, map[uint64]int64{}
	for call := range strings.SplitSeq(calls, ",") {
		call, isInSetup := strings.CutPrefix(strings.TrimSpace(call), "setup ")
		fields := append(strings.Fields(call), "")
		if fileIDs[fields[1]] == 0 {
			fileIDs[fields[1]] = uint64(len(fileIDs) + 1)
		}
		added := trace.Call{Name: fields[0], Path: fields[1], NewPath: fields[2], FileID: fileIDs[fields[1]]}
		if added.Name == "write" {
			added.NewPath, added.Data, added.Offset = "", []byte(fields[2]), sizes[added.FileID]
			sizes[added.FileID] += int64(len(added.Data))
		}
		if isInSetup {
			added.Begin = trace.None
		}
		built.Calls = append(built.Calls, added)
	}
	return built
}

func TestUnusedPathsAreThoseThatTheCheckCanLookFor(t *testing.T) {
	const publication = "mkdir /tmp, create /tmp/done, rename /tmp /out"
	const hasStep, firstStep = `int(io.read_file("/step"))`, "create /a, write /a 0, rename /a /step, create /b, write /b 1, "
	padding := strings.Repeat("x", 5000)
	const isDone, writesDone = `io.read_file("/status") == b"done"`, "create /new, write /new done, rename /new "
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
		{`io.exists("/done-%x" % 255)`, "create /done-ff", "create /end-ff", "/done-ff"},
		{`io.exists("/DONE".lower())`, "create /done", "create /end", "/done"},
		{`[n for n in io.list_dir("/") if n.lower().endswith(".ok")]`, "create /A.OK", "create /A.END", "/A.OK"},
		{isDone, "setup create /status, " + writesDone + "/status", "setup create /status, " + writesDone + "/state", "/status"},
		{isDone, "create /status, " + writesDone + "/status", "create /status, " + writesDone + "/state", "/status"},
		{isDone, "setup create /status, write /status 1", "setup create /status, create /state, write /state 1", "/status"},
		{isDone, "create /status, write /status done", "create /status, write /status ended", "/status"},
		{isDone, "create /status, write /status done", "create /status, write /status do, write /status ne", ""},
		{isDone, "setup create /status, write /status done", "setup create /status, " + writesDone + "/status", ""},
		{hasStep, firstStep + "rename /b /step", firstStep + "rename /b /latest", "/step"},
		{hasStep, "create /step, write /step 1", "create /step, write /step 0", "/step"},
		{hasStep, "create /step, write /step 1, write /step 2", "create /step, write /step 2, write /step 1", ""},
		{hasStep, firstStep + "rename /b /step", "create /step, write /step 1", ""},
		{isDone, "create /status, write /status done, write /status " + padding, "create /status, write /status done" + padding, ""},
		{isDone, writesDone + "/status, create /b, write /b idle, rename /b /status", writesDone + "/state, create /b, write /b idle, rename /b /status", "/status"},
		{`not io.exists("/dirty")`, "setup create /dirty, unlink /dirty", "setup create /dirty, create /clean", "/dirty"},
		{`io.exists("/out/done")`, "mkdir /out, create /out/done", "setup mkdir /out, create /out/done", ""},
	} {
		earlier, current := buildNamespaceTrace(test.earlier, test.condition), buildNamespaceTrace(test.current, test.condition)
		if actual := strings.Join(ListUnusedPaths(report.Finding{}, earlier, current), " "); actual != test.expected {
			t.Errorf("%s, after %q instead of %q: the paths are %q, expected %q", test.condition, test.current, test.earlier, actual, test.expected)
		}
	}
}

func TestVanishedFilesOfAFindingAreUnusedOnlyIfReplaced(t *testing.T) {
	const condition = `io.exists("/done") and io.exists("/data")`
	earlier, found := buildNamespaceTrace("create /data, create /done", condition), report.Finding{Files: []string{"/data"}}
	for calls, expected := range map[string]string{
		"create /done": "", "setup create /data, create /done": "", "create /copy, create /done": "/data", "setup create /other": "/data /done",
	} {
		if actual := strings.Join(ListUnusedPaths(found, earlier, buildNamespaceTrace(calls, condition)), " "); actual != expected {
			t.Errorf("after %q, the paths are %q, expected %q", calls, actual, expected)
		}
	}
}
