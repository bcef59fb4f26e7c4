package schedules

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

func TestComparisonOnTheContractGraphAgreesWithARead(t *testing.T) {
	t.Parallel()
	matchCount := 0
	for seed := range 3 * *caseCount {
		source := generateFileSequence(rand.New(rand.NewPCG(seed, 5)))
		first := recordScript(t, source, workload.Options{SectorSize: 2048, ExecutionLimit: 1})[0]
		g := testutil.RequireValue(graph.Build(first, nil))(t)
		compareRanges := func(context task.Context, letter string) error {
			view := fsview.View{Context: context, FileSystem: g.OpenFileSystem()}
			for index, bounds := range [][2]int64{{0, 4096}, {100, 4096}, {4096, 4096}, {6000, 5000}} {
				expected := &fsview.Blob{Data: strings.Repeat(letter, int(bounds[1])), Hash: letter + strconv.Itoa(index)}
				mismatch, _ := view.CompareData("/file", bounds[0], expected)
				if data, _ := view.ReadFile("/file", bounds[0], bounds[1]); (mismatch == "") != (data == expected.Data) {
					return &task.Failure{Damage: "wrong comparison", File: expected.Hash}
				} else if mismatch == "" {
					matchCount++
				}
			}
			return nil
		}
		phase := task.Phase{Name: "compare", Keys: []string{"\x00", "o", "0", "2"}, Run: compareRanges}
		if failures := listFailures(t, g.Table, task.Program{Oracle: []task.Phase{phase}}); len(failures) > 0 {
			t.Fatalf("the comparisons %v differ from a read in\n%s", failures, source)
		}
	}
	if matchCount < int(*caseCount) {
		t.Errorf("only %d comparisons have matched", matchCount)
	}
}
