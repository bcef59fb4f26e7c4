package explore_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/graphtest"
	"lakemoor.example/crashcut/test/testutil"
)

// runStep executes one input line of a case, and returns what it observed.
func runStep(context task.Context, line string) (string, error) {
	const markEvent = 2
	switch fields := strings.Fields(line); fields[0] {
	case "read":
		return context.EvaluateElement(getLetterElement(int(fields[1][0] - '0')))
	case "write":
		return "written", context.GetDisk(0).WriteAt("/f", []byte(fields[2]), int64(fields[1][0]-'0')*sectorSize)
	case "equal":
		areEqual, err := context.AreAllEqual(fields[1], len(fields[1]), func(index int) (task.Element, string) {
			return getLetterElement(index), fields[1][index : index+1]
		})
		return strconv.FormatBool(areEqual), err
	case "marked":
		return strconv.FormatBool(context.HasExecutedAny(markEvent)), nil
	}
	return "", fmt.Errorf("unknown step %q", line)
}

// Run with -rewrite to update the expected output.
func TestFiveNodeCases(t *testing.T) {
	graph := graphtest.BuildFiveNodeGraph(t)
	datadriven.RunTest(t, "testdata/five_nodes.txt", func(t *testing.T, data *datadriven.TestData) string {
		var failingResults string
		var lines []string
		data.ScanArgs(t, "fail-on", &failingResults)
		check := func(context task.Context, _ string) error {
			var results []string
			for line := range strings.Lines(data.Input) {
				result, err := runStep(context, line)
				if err != nil {
					return err
				}
				results = append(results, result)
			}
			lines = append(lines, "run: "+strings.Join(results, "/"))
			if strings.Join(results, "/") == failingResults {
				return errors.New(failingResults)
			}
			return nil
		}
		table, program := guard.NewTable(graph), task.Program{Oracle: []task.Phase{{Keys: []string{""}, Run: check}}}
		for _, leaf := range testutil.RequireValue(explore.FindClasses(table, program, explore.Options{}))(t).Leaves {
			lines = append(lines, fmt.Sprintf("leaf: %s where %s", leaf.Failure.Message, graphtest.FormatGuard(table, leaf.Guard)))
		}
		return strings.Join(lines[1:], "\n") // The first run is repeated, to expose hidden state.
	})
}
