package tracer

import (
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
)

// variableText matches the numbers and random IDs that tell the repetitions of one call apart.
var variableText = regexp.MustCompile(`[0-9a-f-]{8,}|\d+`)

// orderedCall is a successful step of the baseline.
type orderedCall struct {
	// kind is equal for the repetitions of a call.
	kind string
	// position sorts the calls as if each task ran to its end when it starts.
	position []int
}

// hashCallOrders returns the Text of trace.CallOrders. Its first hash has the order of the program, which no schedule changes
// unless calls migrate between threads. Its second has the observed order, which no schedule changes if all tasks make the same calls.
func hashCallOrders(log *capture.Log, roots []string) string {
	calls := listOrderedCalls(log, roots)
	observed := hashKindOrder("observed", calls)
	slices.SortStableFunc(calls, func(a, b orderedCall) int { return slices.Compare(a.position, b.position) })
	return hashKindOrder("program", calls) + " " + observed
}

func listOrderedCalls(log *capture.Log, roots []string) (calls []orderedCall) {
	outputs := map[string][]string{}
	for _, record := range log.Records {
		if record.Event.Op == trace.Mark {
			outputs[record.Task] = append(outputs[record.Task], string(record.Event.Data))
		}
	}
	callCounts, startPositions := map[string]int{}, map[string][]int{}
	var findStart func(task string) []int
	findStart = func(task string) []int {
		if separator := strings.LastIndexByte(task, '.'); separator >= 0 && startPositions[task] == nil {
			parent := task[:separator]
			childIndex, _ := strconv.Atoi(task[separator+1:])
			startPositions[task] = slices.Concat(findStart(parent), []int{2 * callCounts[parent], childIndex})
		}
		return startPositions[task]
	}
	for _, step := range log.Steps {
		start, operand := findStart(step.Task), ""
		if !step.HasSucceeded || step.Op == capture.StartOp {
			continue
		}
		for index, root := range roots {
			if relativePath, isInside := capture.GetRelativePath(root, step.Path); isInside {
				operand = strconv.Itoa(index) + relativePath
			}
		}
		if queue := outputs[step.Task]; step.Op == trace.Mark && len(queue) > 0 {
			operand, outputs[step.Task] = queue[0], queue[1:]
		}
		kind := fmt.Sprint(step.Op, " ", variableText.ReplaceAllLiteralString(operand, "*"))
		calls = append(calls, orderedCall{kind, slices.Concat(start, []int{2*callCounts[step.Task] + 1})})
		callCounts[step.Task]++
	}
	return calls
}

// hashKindOrder hashes label, and the kinds of calls in the orders of their first and of their last repetitions. The repetitions
// between those depend on how a pool has distributed its work.
func hashKindOrder(label string, calls []orderedCall) string {
	fields := []string{label}
	for _, sequence := range []iter.Seq2[int, orderedCall]{slices.All(calls), slices.Backward(calls)} {
		isListed := map[string]bool{}
		for _, call := range sequence {
			if !isListed[call.kind] {
				isListed[call.kind], fields = true, append(fields, call.kind)
			}
		}
	}
	return digest.HashBytes([]byte(strings.Join(fields, "\x00"))).String()
}
