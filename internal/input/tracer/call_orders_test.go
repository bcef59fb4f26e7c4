package tracer

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
)

// haveSharedOrder compares two logs with the steps "TASK CALL [OPERAND [OFFSET]]", which commas separate.
// A store has no step. A write has one byte for each of the name of its file. The call "overtaken" adds its operand
// to the kinds that the reruns have overtaken.
func haveSharedOrder(first, second string) bool {
	listHashes := func(steps string) []string {
		log, ops := &capture.Log{}, map[string]trace.Op{"start": capture.StartOp, "write": trace.Write, "fsync": trace.Fsync, "mark": trace.Mark}
		recorded, fileKeys := &recording{}, map[string]capture.FileKey{}
		for step := range strings.SplitSeq(steps, ",") {
			fields := append(strings.Fields(step), "", "")
			if fields[1] == "overtaken" {
				recorded.overtakenKinds = append(recorded.overtakenKinds, fields[2])
				continue
			}
			if _, hasKey := fileKeys[fields[2]]; !hasKey {
				fileKeys[fields[2]] = capture.FileKey{Inode: uint64(len(fileKeys) + 1)}
			}
			offset, _ := strconv.ParseInt(fields[3], 10, 64)
			event := trace.Event{Op: ops[fields[1]], Offset: offset, Data: []byte(fields[2])}
			if log.Records = append(log.Records, capture.Record{Task: fields[0], Event: event, File: fileKeys[fields[2]]}); fields[1] == "store" {
				log.Records[len(log.Records)-1].Event.Op = trace.Write
			} else {
				log.Steps = append(log.Steps, capture.Step{Task: fields[0], Op: event.Op, Path: "/data/" + fields[2], HasSucceeded: true})
			}
		}
		recorded.callOrders = hashCallOrders(log, []string{"/data"})
		return strings.Fields(recorded.formatCallOrders())
	}
	secondHashes := listHashes(second)
	return slices.ContainsFunc(listHashes(first), func(hash string) bool { return slices.Contains(secondHashes, hash) })
}

func TestCallOrdersDependOnlyOnTheProgram(t *testing.T) {
	for name, logs := range map[string][2]string{
		"unequal tasks": {"0.1 write a, 0.1 fsync a, 0.2 write b", "0.2 write b, 0.1 write a, 0.1 fsync a"},
		"missing wait":  {"0.1 start, 0.1 write a, 0 mark saved", "0.1 start, 0 mark saved, 0.1 write a"},
		"pool":          {"0.1 write a1, 0.2 write a2, 0.2 fsync a2, 0.1 fsync a1", "0.2 write a2, 0.2 fsync a2, 0.2 write a1, 0.2 fsync a1"},
		"offsets":       {"0.1 write a 0, 0.2 write a 1", "0.2 write a 1, 0.1 write a 0"},
		"appends":       {"0.1 write a 5, 0.2 write a 6, 0.2 fsync a", "0.2 write a 5, 0.2 fsync a, 0.1 write a 6"},
		"pool with a log": {
			"0.1 write a1, 0.1 write log, 0.2 write a2, 0.1 write a3, 0.2 write log, 0.1 write log",
			"0.2 write a1, 0.1 write a2, 0.2 write log, 0.2 write a3, 0.2 write log, 0.1 write log",
		},
		"appends to two files": {
			"0.1 write a 5, 0.1 write b 0, 0.2 write a 6, 0.2 write b 1, 0.2 fsync a", "0.2 write a 5, 0.2 write b 0, 0.2 fsync a, 0.1 write a 6, 0.1 write b 1",
		},
		"reruns":    {"0 write a, 0 overtaken write, 0 overtaken mark", "0 write a, 0 overtaken mark, 0 overtaken write, 0 overtaken mark"},
		"migration": {"0.1 write a, 0.2 fsync a", "0.2 write a, 0.1 fsync a"},
	} {
		if !haveSharedOrder(logs[0], logs[1]) {
			t.Errorf("%s: two schedules of one program share no order", name)
		}
	}
	for name, logs := range map[string][2]string{
		"thread":                  {"0.1 write a, 0.1 fsync a", "0.1 fsync a, 0.1 write a"},
		"commands":                {"0.1 write a, 0.2 fsync a", "0.1 fsync a, 0.2 write a"},
		"swapped writes":          {"0 write a 0, 0 fsync a, 0 write a 8", "0 write a 8, 0 fsync a, 0 write a 0"},
		"offset":                  {"0 write a 0", "0 write a 8"},
		"removed wait":            {"0 write a, 0 overtaken write", "0 write a, 0 overtaken write, 0 overtaken mark"},
		"offset in a second file": {"0 write a 0, 0 write b 1, 0 write b 2", "0 write a 0, 0 write b 7, 0 write b 8"},
		"store":                   {"0 store a, 0 fsync a", "0 fsync a, 0 store a"},
		"last write":              {"0 write a, 0 write a, 0 fsync a", "0 write a, 0 fsync a, 0 write a"},
		"mark":                    {"0 mark begun, 0.1 fsync a, 0 mark saved, 0 mark ended", "0 mark begun, 0 mark saved, 0.1 fsync a, 0 mark ended"},
	} {
		if haveSharedOrder(logs[0], logs[1]) {
			t.Errorf("%s: a moved call leaves an order unchanged", name)
		}
	}
}

func TestCallOrdersShowAMoveInAMiddleIteration(t *testing.T) {
	for iteration, moved := range map[string]string{
		"0 write a, 0 fsync a":                                  "0 fsync a, 0 write a",
		"0.1 write a, 0.1 fsync b, 0.1 mark saved":              "0.1 write a, 0.1 mark saved, 0.1 fsync b",
		"0 write a, 0 write a, 0 fsync a, 0 write a, 0 fsync a": "0 write a, 0 fsync a, 0 write a, 0 write a, 0 fsync a",
		"0 write a1, 0 fsync a1, 0 write a2, 0 fsync a2":        "0 write a2, 0 fsync a1, 0 write a1, 0 fsync a2",
	} {
		if haveSharedOrder(iteration+","+iteration+","+iteration, iteration+","+moved+","+iteration) {
			t.Errorf("%q in place of the second %q leaves an order unchanged", moved, iteration)
		}
	}
}

func TestCommandHashCoversInputsAndNoOutputs(t *testing.T) {
	// The command writes output to two files. They exist before it if hasOutputs is true.
	hashProgram := func(code, module, output string, hasOutputs bool) string {
		directory, _ := getRealPath(t.TempDir())
		request := capture.Request{WorkingDirectory: directory}
		request.Roots = []string{directory + "/data"}
		request.Arguments = []string{"sh", "model.sh", "data/module.sh", directory + "/data/output", "run.log"}
		writeFile := func(name, content string) error { return os.WriteFile(directory+"/"+name, []byte(content), 0o600) }
		err := errors.Join(os.Mkdir(request.Roots[0], 0o700), writeFile("model.sh", code), writeFile("data/module.sh", module))
		for _, name := range []string{"data/output", "run.log"} {
			if hasOutputs {
				err = errors.Join(err, writeFile(name, output), os.Chtimes(directory+"/"+name, time.Unix(1, 0), time.Unix(1, 0)))
			}
		}
		initial := findArgumentFiles(request)
		if err := errors.Join(err, writeFile("data/output", output), writeFile("run.log", output)); err != nil {
			t.Fatal(err)
		}
		return hashCommand(request, initial)
	}
	expected := hashProgram("wait", "wait", "old", false)
	if hashProgram("wait", "wait", "new", false) != expected || hashProgram("wait", "wait", "new", true) != expected {
		t.Error("the hash depends on the working directory or on an output")
	}
	if hashProgram("sleep 1", "wait", "old", false) == expected || hashProgram("wait", "sleep 1", "old", false) == expected {
		t.Error("the hash does not depend on an untraced and a traced script")
	}
}
