package tracer

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// haveSharedOrder compares two logs with the steps "TASK CALL [OPERAND]", which commas separate.
func haveSharedOrder(first, second string) bool {
	listHashes := func(steps string) []string {
		log, ops := &capture.Log{}, map[string]trace.Op{"start": capture.StartOp, "write": trace.Write, "fsync": trace.Fsync, "mark": trace.Mark}
		for step := range strings.SplitSeq(steps, ",") {
			fields := append(strings.Fields(step), "")
			log.Steps = append(log.Steps, capture.Step{Task: fields[0], Op: ops[fields[1]], Path: "/data/" + fields[2], HasSucceeded: true})
			log.Records = append(log.Records, capture.Record{Task: fields[0], Event: trace.Event{Op: ops[fields[1]], Data: []byte(fields[2])}})
		}
		return strings.Fields(hashCallOrders(log, []string{"/data"}))
	}
	secondHashes := listHashes(second)
	return slices.ContainsFunc(listHashes(first), func(hash string) bool { return slices.Contains(secondHashes, hash) })
}

func TestCallOrdersDependOnlyOnTheProgram(t *testing.T) {
	for name, logs := range map[string][2]string{
		"unequal tasks": {"0.1 write a, 0.1 fsync a, 0.2 write b", "0.2 write b, 0.1 write a, 0.1 fsync a"},
		"missing wait":  {"0.1 start, 0.1 write a, 0 mark saved", "0.1 start, 0 mark saved, 0.1 write a"},
		"pool":          {"0.1 write a1, 0.2 write a2, 0.2 fsync a2, 0.1 fsync a1", "0.2 write a2, 0.2 fsync a2, 0.2 write a1, 0.2 fsync a1"},
		"migration":     {"0.1 write a, 0.2 fsync a", "0.2 write a, 0.1 fsync a"},
	} {
		if !haveSharedOrder(logs[0], logs[1]) {
			t.Errorf("%s: two schedules of one program share no order", name)
		}
	}
	for name, logs := range map[string][2]string{
		"thread":     {"0.1 write a, 0.1 fsync a", "0.1 fsync a, 0.1 write a"},
		"commands":   {"0.1 write a, 0.2 fsync a", "0.1 fsync a, 0.2 write a"},
		"last write": {"0 write a, 0 write a, 0 fsync a", "0 write a, 0 fsync a, 0 write a"},
		"mark":       {"0 mark begun, 0.1 fsync a, 0 mark saved, 0 mark ended", "0 mark begun, 0 mark saved, 0.1 fsync a, 0 mark ended"},
	} {
		if haveSharedOrder(logs[0], logs[1]) {
			t.Errorf("%s: a moved call leaves an order unchanged", name)
		}
	}
}

func TestCallOrdersShowAMoveInAMiddleIteration(t *testing.T) {
	const iteration = "0 write a, 0 fsync a"
	var err error
	if haveSharedOrder(iteration+","+iteration+","+iteration, iteration+", 0 fsync a, 0 write a,"+iteration) {
		err = errors.New("the moved fsync leaves an order unchanged")
	}
	testutil.ExpectKnownBug(t, "the orders omit the iterations between the first and the last", err)
}
