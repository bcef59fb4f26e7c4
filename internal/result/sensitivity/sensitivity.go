// Package sensitivity tests whether a changed script still exercises the assertion that has detected a finding.
//
// A crash leaves a file at an earlier version. So the test puts earlier versions of the finding's files into the states that a
// run passes through, and runs check on them. Each version that breaks the assertion in some state of the earlier script must
// break it in some state of the current one. Otherwise the finding may be absent only because the check no longer looks.
package sensitivity

import (
	"context"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// fileLimit and versionLimit bound the files, and the versions of each, that FindUncheckedFile tries.
	fileLimit, versionLimit = 8, 16
	// byteBudget bounds the runs of the check on the earlier script. Each counts as all data of the script, as callCost per call,
	// and as one byte per estimated nanosecond of the interpreter.
	byteBudget, callCost = 8 << 30, 4096
	// workLimit is the work on both scripts, in that unit, after which no further version is tried.
	workLimit = 2 * byteBudget
	// readLimit is the length above which a read has no result.
	readLimit = 1 << 30
)

// version is a content of a path, which the run changes with the call at index end.
type version struct {
	path    string
	content *node
	end     int
}

// run evaluates the check on the states of one trace. A state is identified by the number of its calls.
type run struct {
	recorded *trace.Trace
	// callCounts lists the state after the setup, and those after each call with an effect.
	callCounts []int
	// files is the file system that phases read.
	files     *state
	phases    []task.Phase
	isPassing map[int]bool
	check     *check.Check
	// runCount counts the calls of runCheck, each of which costs stateCost besides the interpreter.
	runCount, stateCost int64
}

func newRun(loaded *script.Script, recorded *trace.Trace) (*run, error) {
	indexed, err := trace.IndexTrace(recorded)
	if err != nil {
		return nil, err
	}
	r := &run{recorded: recorded, callCounts: []int{0}, files: &state{}, isPassing: map[int]bool{}, stateCost: 1}
	for index := range recorded.Calls {
		r.stateCost += int64(callCost + len(recorded.Calls[index].Data))
		if call := &recorded.Calls[index]; call.Begin == trace.None {
			r.callCounts[0] = index + 1
		} else if finding.HasEffect(call) {
			r.callCounts = append(r.callCounts, index+1)
		}
	}
	r.check = check.New(loaded, indexed, r.files)
	r.phases = r.check.GetPhases()
	return r, nil
}

// measureWork returns the work of all calls of runCheck, in the unit of byteBudget.
func (r *run) measureWork() int64 { return r.runCount*r.stateCost + r.check.GetInterpreterWork() }

// runCheck returns the failures of the state with callCount, in which each of damaged replaces its file.
func (r *run) runCheck(callCount int, damaged []version) ([]task.Failure, []task.LimitError) {
	r.runCount++
	*r.files = buildState(r.recorded.Calls[:callCount])
	for _, file := range damaged {
		r.files.nodes[file.path] = file.content
	}
	return task.RunProgram(task.Program{Oracle: r.phases}, nil, func(event int32) bool { return int(r.recorded.Events[event].Call) < callCount })
}

// findBreakingState returns the index of the first of callCounts that passes, and fails at source with damaged, or -1.
func (r *run) findBreakingState(callCounts []int, damaged []version, source string) int {
	return slices.IndexFunc(callCounts, func(callCount int) bool {
		failures, _ := r.runCheck(callCount, damaged)
		if !slices.ContainsFunc(failures, func(failure task.Failure) bool { return getSource(failure.Message) == source }) {
			return false
		}
		if _, isKnown := r.isPassing[callCount]; !isKnown {
			failures, limits := r.runCheck(callCount, nil)
			r.isPassing[callCount] = len(failures)+len(limits) == 0
		}
		return r.isPassing[callCount]
	})
}

func getSource(message string) string {
	source, _, _ := strings.Cut(message, ": ")
	return source
}

// listVersions returns the contents that the file at filePath has and then loses, also under an earlier name.
func (r *run) listVersions(filePath string) (versions []version) {
	files := buildState(r.recorded.Calls[:r.callCounts[0]])
	for index := r.callCounts[0]; index < len(r.recorded.Calls); index++ {
		file, changeCount := files.nodes[filePath], 0
		if file != nil {
			changeCount = len(file.changes)
		}
		files.applyCall(&r.recorded.Calls[index])
		current := files.nodes[filePath]
		if current == file && (file == nil || len(file.changes) == changeCount) {
			continue
		}
		if file != nil {
			file = &node{file.isDirectory, file.changes[:changeCount]}
		}
		versions = append(versions, version{filePath, file, index})
		for count := 0; r.recorded.Calls[index].Name == "rename" && current != nil && count < len(current.changes); count++ {
			versions = append(versions, version{filePath, &node{changes: current.changes[:count]}, index})
		}
	}
	return versions
}

// selectEvenly returns at most limit of values, with the first and the last one.
func selectEvenly[T any](values []T, limit int) (selected []T) {
	if len(values) <= limit {
		return values
	}
	for index := range limit {
		selected = append(selected, values[index*(len(values)-1)/(limit-1)])
	}
	return selected
}

// listRewrittenFiles returns the files that are being rewritten in the state with callCount: they are empty there, and have data at
// the end of the run. A removed file is none, because it may be a flag that turns the check on.
func (r *run) listRewrittenFiles(callCount int) (rewritten []version) {
	hasData := func(file *node) bool {
		size, _ := file.GetSize(nil)
		return size > 0
	}
	nodes := buildState(r.recorded.Calls[:callCount]).nodes
	for filePath, final := range buildState(r.recorded.Calls).nodes {
		if current := nodes[filePath]; current != nil && final != nil && hasData(final) && !hasData(current) {
			rewritten = append(rewritten, version{path: filePath, content: current})
		}
	}
	return rewritten
}

// FindUncheckedFile returns "", or a file of found, a finding of earlier, whose damage the assertion no longer detects in current.
// Both are recordings of scripts with the same check. It runs no restart, and so uses only the states that pass without one.
// The result "" proves nothing: the assertion may detect the damage at another point of the run than before.
func FindUncheckedFile(ctx context.Context, found report.Finding, earlier, current *trace.Trace) (string, error) {
	loaded, err := script.Load(ctx, earlier.Workload) // The message of found has its lines.
	if err != nil {
		return "", err
	}
	expected, err := newRun(loaded, earlier)
	if err != nil {
		return "", err
	}
	actual, err := newRun(loaded, current)
	if err != nil {
		return "", err
	}
	expected.runCheck(len(earlier.Calls), nil)
	files, source, cost := selectEvenly(found.Files, fileLimit), getSource(found.Message), expected.measureWork()
	for _, file := range files {
		versions := selectEvenly(expected.listVersions(file), versionLimit)
		for _, damaged := range versions {
			if err := ctx.Err(); err != nil || expected.measureWork()+actual.measureWork() > workLimit {
				return "", err
			}
			start, _ := slices.BinarySearch(expected.callCounts, damaged.end+1)
			states := selectEvenly(expected.callCounts[start:], max(2, int(byteBudget/cost)/len(files)/len(versions)))
			index := expected.findBreakingState(states, []version{damaged}, source)
			if index < 0 {
				continue
			}
			// The state at the same fraction of the current run is the likeliest.
			start, _ = slices.BinarySearch(actual.callCounts, states[index]*len(current.Calls)/len(earlier.Calls))
			candidates := slices.Concat(actual.callCounts[start:], actual.callCounts[:start])
			if actual.findBreakingState(candidates, []version{damaged}, source) >= 0 {
				continue
			}
			// The check may read a backup only while another file is being rewritten, and a fix may make that atomic.
			rewritten := expected.listRewrittenFiles(states[index])
			if len(rewritten) == 0 || actual.findBreakingState(candidates, append(rewritten, damaged), source) < 0 {
				return file, nil
			}
		}
	}
	return "", nil
}
