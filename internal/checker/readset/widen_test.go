//go:build amd64

package readset

import (
	"bytes"
	"testing"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestWidenedReadsKeepTheClassesOfExactOnes(t *testing.T) {
	testutil.SkipLongTest(t)
	data := bytes.Repeat([]byte("o"), 3*trace.PageSize)
	setup := []trace.Event{
		{Op: trace.Create, Path: "/synced"}, {Op: trace.Write, Path: "/synced", Data: data},
		{Op: trace.Create, Path: "/f"}, {Op: trace.Write, Path: "/f", Data: data},
	}
	events := []trace.Event{{Op: trace.Write, Path: "/f", Offset: 2 * trace.PageSize, Data: []byte("n")}}
	for command, expectedCount := range map[string]int{
		"dd if=synced ibs=2": 1, "dd if=f ibs=2": 2, "dd if=f ibs=1 count=5000": 1, "dd if=synced ibs=2; cat f": 2,
	} {
		g := buildGraph(t, trace.DefaultModel, formatDigestChecker(command+" >$TMPDIR/copy; cat $TMPDIR/copy"), setup, events)
		runner := NewRunner(g, image.NewBuilder(g), job.Spec{}, newEnvironment(t))
		_, err := runner.AuditImage(t.Context(), g.NewSet(), image.NewBuilder(g).Build(g.NewSet()))
		if runner.Close(); err != nil || !runner.checker.HasWidenedReads {
			t.Fatalf("%s: the reads were not widened (%v)", command, err)
		}
		search := runSearch(t, g, 0)
		if verdictCount := compareWithEveryImage(t, g, search); verdictCount != expectedCount || len(search.Runs) != 2*expectedCount-1 {
			t.Errorf("%s: %d verdicts after %d runs, expected %d verdicts", command, verdictCount, len(search.Runs), expectedCount)
		}
	}
}

func TestAuditKeepsItsVerdictsOnceReadsAreWidened(t *testing.T) {
	setup := []trace.Event{{Op: trace.Create, Path: "/f"}, {Op: trace.Write, Path: "/f", Data: bytes.Repeat([]byte("o"), 5000)}}
	const program = "#!/bin/sh\ncd \"$1\"/* && dd if=f ibs=1 of=$TMPDIR/copy && test -s $TMPDIR/copy\n"
	g := buildGraph(t, trace.DefaultModel, program, setup, []trace.Event{{Op: trace.Truncate, Path: "/f"}})
	runner, pair := NewRunner(g, image.NewBuilder(g), job.Spec{}, newEnvironment(t)), g.NewSet()
	defer runner.Close()
	for _, isTruncated := range []bool{false, true} {
		failure, err := runner.AuditImage(t.Context(), pair, image.NewBuilder(g).Build(pair))
		if err != nil || (failure != nil) != isTruncated || !runner.checker.HasWidenedReads {
			t.Fatalf("isTruncated is %t: the failure is %v, the error %v and HasWidenedReads %t",
				isTruncated, failure, err, runner.checker.HasWidenedReads)
		}
		pair.Add(0)
		pair.Add(1)
	}
}
