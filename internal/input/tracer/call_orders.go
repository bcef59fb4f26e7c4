package tracer

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// variableText matches the numbers and random IDs that tell the repetitions of one call apart.
var variableText = regexp.MustCompile(`[0-9a-f-]{8,}|\d+`)

// orderedCall is a successful step of the baseline.
type orderedCall struct {
	// kind is equal for the repetitions of a call. path is empty for a mark.
	kind, path string
	// position sorts the calls as if each task ran to its end when it starts.
	position []int
}

// hashCallOrders returns three hashes of the calls of log. Its first two have the order of the program, which no schedule changes
// if tasks are dedicated or take equal jobs from a pool. Its third has the observed order, for a sequence that migrates between threads.
// Only the first has the offsets of appends, which depend on the schedule and on the lengths of earlier data.
func hashCallOrders(log *capture.Log, roots []string) string {
	calls := listOrderedCalls(log, roots)
	records := slices.DeleteFunc(slices.Clone(log.Records), func(record capture.Record) bool { return record.Kind != capture.EventRecord })
	startOffsets := findAppendedFiles(records)
	observed := hashKindOrder("observed "+hashRanges(records, startOffsets), calls)
	slices.SortStableFunc(calls, func(a, b orderedCall) int { return slices.Compare(a.position, b.position) })
	slices.SortStableFunc(records, func(a, b capture.Record) int { return strings.Compare(a.Task, b.Task) })
	return strings.Join([]string{
		hashKindOrder("exact "+hashRanges(records, nil), calls), hashKindOrder("program "+hashRanges(records, startOffsets), calls), observed,
	}, " ")
}

// findAppendedFiles returns the offset of the first write to each file in which each later write of records begins at the end
// of the previous one.
func findAppendedFiles(records []capture.Record) map[capture.FileKey]int64 {
	startOffsets, ends := map[capture.FileKey]int64{}, map[capture.FileKey]int64{}
	for _, record := range records {
		if event := record.Event; event.Op == trace.Write {
			if end, isWritten := ends[record.File]; !isWritten {
				startOffsets[record.File] = event.Offset
			} else if event.Offset != end {
				delete(startOffsets, record.File)
			}
			ends[record.File] = event.Offset + int64(len(event.Data))
		}
	}
	return startOffsets
}

// hashRanges hashes the operation and the range of each of records, which include the stores to a mapping. A write to
// a file of startOffsets has that offset, and only whether it exceeds a sector.
func hashRanges(records []capture.Record, startOffsets map[capture.FileKey]int64) string {
	var text []byte
	for _, record := range records {
		startOffset, isAppended := startOffsets[record.File]
		switch event := record.Event; {
		case event.Op == trace.Mark:
			text = fmt.Appendln(text, event.Op)
		case event.Op == trace.Write && isAppended:
			text = fmt.Appendln(text, event.Op, startOffset, len(event.Data) > trace.MinSectorSize)
		default:
			text = fmt.Appendln(text, event.Op, event.Offset, event.Length, len(event.Data))
		}
	}
	return digest.HashBytes(text).String()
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
		start := findStart(step.Task)
		if !step.HasSucceeded || step.Op == capture.StartOp {
			continue
		}
		operand := getRootedPath(step.Path, roots)
		path := operand
		if queue := outputs[step.Task]; step.Op == trace.Mark && len(queue) > 0 {
			operand, path, outputs[step.Task] = queue[0], "", queue[1:]
		}
		calls = append(calls, orderedCall{formatCallKind(step.Op, operand), path, slices.Concat(start, []int{2*callCounts[step.Task] + 1})})
		callCounts[step.Task]++
	}
	return calls
}

// getRootedPath returns the index of the one of roots that has path, and the path below it. It is empty if there is none.
func getRootedPath(path string, roots []string) (rooted string) {
	for index, root := range roots {
		if relativePath, isInside := capture.GetRelativePath(root, path); isInside {
			rooted = strconv.Itoa(index) + relativePath
		}
	}
	return rooted
}

func formatCallKind(op trace.Op, operand string) string {
	return fmt.Sprint(op, " ", variableText.ReplaceAllLiteralString(operand, "*"))
}

// formatCallOrders returns the Text of trace.CallOrders. A removed wait changes no order of the baseline, but lets other tasks
// overtake further calls in the reruns. Each hash is repeated together with the command.
func (r *recording) formatCallOrders() string {
	hashes, kinds := strings.Fields(r.callOrders), slices.Compact(slices.Sorted(slices.Values(r.overtakenKinds)))
	for index, hash := range hashes {
		hashes[index] = digest.HashBytes(fmt.Appendf(nil, "%s %q", hash, kinds)).String()
	}
	command := hashCommand(r.request, r.initialArguments)
	for _, hash := range slices.Clone(hashes) {
		hashes = append(hashes, report.CommandHashPrefix+digest.HashBytes([]byte(hash+command)).String())
	}
	return strings.Join(hashes, " ")
}

// argumentFile is the regular file or the program that an argument names. status is nil if there is none.
type argumentFile struct {
	path   string
	status os.FileInfo
}

// findArgumentFiles returns one element per argument of request.
func findArgumentFiles(request capture.Request) []argumentFile {
	files := make([]argumentFile, len(request.Arguments))
	for index, argument := range request.Arguments {
		filePath := argument
		if !filepath.IsAbs(filePath) {
			filePath = filepath.Join(request.WorkingDirectory, argument)
		}
		if _, err := os.Stat(filePath); err != nil {
			filePath, _ = exec.LookPath(argument)
		}
		if status, err := os.Stat(filePath); err == nil && status.Mode().IsRegular() {
			files[index] = argumentFile{filePath, status}
		}
	}
	return files
}

// hashCommand hashes the arguments of request without the paths of its directories. An argument that names a file stands for its
// content, unless the command has written that file. initial is the result of findArgumentFiles before the command.
func hashCommand(request capture.Request, initial []argumentFile) string {
	var fields []string
	for index, file := range findArgumentFiles(request) {
		argument, earlier := request.Arguments[index], initial[index].status
		for _, directory := range append(slices.Clone(request.Roots), request.WorkingDirectory) {
			argument = strings.ReplaceAll(argument, directory, "")
		}
		if os.SameFile(earlier, file.status) && earlier.ModTime().Equal(file.status.ModTime()) {
			if content, err := digest.HashFile(file.path); err == nil {
				argument = content.String()
			}
		}
		fields = append(fields, argument)
	}
	return digest.HashBytes([]byte(strings.Join(fields, "\x00"))).String()
}

// hashKindOrder hashes label, and the kind of each call with the distance to the previous call on its path. That distance tells
// the files of one kind apart without their numbers, which depend on how a pool has distributed its work.
func hashKindOrder(label string, calls []orderedCall) string {
	fields, lastIndexes := []string{label}, map[string]int{}
	for index, call := range calls {
		distance := 0
		if lastIndex, isRepeated := lastIndexes[call.path]; isRepeated && call.path != "" {
			distance = index - lastIndex
		}
		fields, lastIndexes[call.path] = append(fields, fmt.Sprint(distance, " ", call.kind)), index
	}
	return digest.HashBytes([]byte(strings.Join(fields, "\x00"))).String()
}
