package schedules

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

func TestComparisonOnTheContractGraphAgreesWithARead(t *testing.T) {
	testutil.SkipLongTest(t)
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

func TestListedCasesOfASectorAgreeWithARead(t *testing.T) {
	t.Parallel()
	listedCount := 0
	for seed := range 3 * *caseCount {
		source := generateFileSequence(rand.New(rand.NewPCG(seed, 6)))
		first := recordScript(t, source, workload.Options{SectorSize: 2048, ExecutionLimit: 1})[0]
		if seed%2 == 0 {
			first.System.Guarantees = stripefs.DeclareGuarantees(first.Servers)
		}
		g := testutil.RequireValue(graph.Build(first, nil))(t)
		compareCases := func(context task.Context, key string) error {
			node, _ := fsview.View{Context: context, FileSystem: g.OpenFileSystem()}.ResolvePath("/file")
			if node.Kind != disk.File {
				return nil
			}
			file := g.OpenFileSystem().OpenFile(node)
			element := file.GetSector(int64(key[0]-'0') * 2048)
			data, _ := element.Read(context, element.Index)
			cases := element.ListCases(element.Index)
			hasData := cases == nil
			for _, current := range cases {
				isSelected := context.(task.OverlayContext).BranchOnCondition(current.Condition)
				if hasData = hasData || isSelected; isSelected != (current.Value == data) {
					return &task.Failure{Damage: "wrong case", File: key}
				}
			}
			if listedCount += max(0, len(cases)-1); !hasData {
				return &task.Failure{Damage: "missing case", File: key}
			}
			return nil
		}
		phase := task.Phase{Name: "compare", Keys: strings.Split("012345", ""), Run: compareCases}
		if failures := listFailures(t, g.Table, task.Program{Oracle: []task.Phase{phase}}); len(failures) > 0 {
			t.Fatalf("the cases of the sectors %v differ from a read in\n%s", failures, source)
		}
	}
	if listedCount < int(*caseCount) {
		t.Errorf("only %d cases were listed", listedCount)
	}
}
