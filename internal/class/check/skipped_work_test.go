package check_test

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

func TestRestartIsCalledPerRankOrRefusedAsAmbiguous(t *testing.T) {
	t.Parallel()
	const refused = 0
	for parameters, expectedCount := range map[string]int{
		"io": 1, "io, rank": 3, "io, index": 3, "io, rank = 0": 3, "io, rank = None, path = '/a'": 3, "io, rank, **options": 3,
		"io, rank, *rest": 3, "io, path = '/a'": 1, "io, verbose = False": 1, "io, *, retries = 3": 1, "io, **options": 1,
		"io, index = 0": refused, "io, index = None": refused, "io, *ranks": refused, "*arguments": refused, "io, *, rank = 0": refused,
		"io, path = '/a', rank = 0": refused,
	} {
		source := "ranks = 3\ndef run(io, rank): pass\ndef restart(" + parameters + "): pass\n"
		loaded, err := workload.LoadScript(t.Context(), trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}})
		callCount := refused
		if err == nil {
			callCount = len(loaded.ListRestartArguments())
		} else if !strings.Contains(err.Error(), "ambiguous") {
			t.Errorf("restart(%s): %v", parameters, err)
		}
		if callCount != expectedCount {
			t.Errorf("restart(%s) has %d calls, expected %d", parameters, callCount, expectedCount)
		}
	}
}

// Each check counts the lost pages in a list from before its costly last loop, and so fails only if the loop stays whole.
func TestLastLoopsHaveTheFailuresOfTheStockInterpreter(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, statement := range []string{
		"io.for_each([lost], visit)", "io.for_each(function = visit, items = [lost])", "io.for_each(*[[lost], visit])",
		"io.for_each([lost], add_loss)", "visit(io, lost)", "sorted([lost], key = lambda item: add_loss(io, item) or 0)",
		"forward(io, lost, visit)", "io.for_each([lost], [visit][0])", "add_loss(io, [0, 0, 0] if index == 3 else [])",
	} {
		t.Run(statement, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fmt.Sprintf(appendingWorkload, 6, `"d" * 4095`, `
    visit, lost = add_loss, []
    for index in range(COUNT):
        squares = [number * number for number in range(2000)]
        if io.read_file("/log", 4096 * index, 1) == b"\x00":
            `+statement+`
def forward(io, item, function):
    io.for_each([item], function)
def add_loss(io, lost):
    if len(lost) == 3:
        fail("four pages are lost")
    lost.append(1)`), workload.Options{})
			divided, _ := f.exploreParts(explore.Options{WorkBudget: 2_000_000})
			if f.requireSameFailures(divided, f.findClasses(true, 0)); !f.isPossible(divided.failed) {
				t.Error("no state fails")
			}
		})
	}
}
