package schedules

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// This file is the rule of docs/schedules.md for timeouts, on all interleavings. It knows the waits of rank 0 from their
// messages "wait N", "success N" and "timeout N", and nothing else of how the script is written.

var waitingScriptCount = flag.Uint64("waiting-scripts", 60, "number of random scripts to compare with the rule for timeouts")

// findWaitNumber returns the number after prefix in the last of messages that has one, or 0.
func findWaitNumber(messages []string, prefix string) int {
	for _, message := range slices.Backward(messages) {
		if text, hasPrefix := strings.CutPrefix(message, prefix); hasPrefix {
			number, _ := strconv.Atoi(text)
			return number
		}
	}
	return 0
}

// modelWait is one wait in an execution of rank 0.
type modelWait struct {
	number      int
	hasTimedOut bool
	// results has the last result for each path.
	results map[string]starlark.Value
	// hasLateResult is whether the rank has read another result after the timeout. The first is in the wait lateNumber, or 0.
	hasLateResult bool
	lateNumber    int
}

// listWaits returns those of the execution that ends at last.
func listWaits(last *callNode) (waits []*modelWait) {
	var nodes []*callNode
	for node := last; node != nil; node = node.parent {
		nodes = append(nodes, node)
	}
	current := &modelWait{results: map[string]starlark.Value{}}
	for index, node := range slices.Backward(nodes) {
		if findWaitNumber(node.messages, "timeout ")+findWaitNumber(node.messages, "success ") > 0 {
			current.hasTimedOut = findWaitNumber(node.messages, "timeout ") > 0
			waits, current = append(waits, current), &modelWait{results: map[string]starlark.Value{}}
		}
		if number := findWaitNumber(node.messages, "wait "); number > 0 {
			current = &modelWait{number: number, results: map[string]starlark.Value{}}
		}
		if index == 0 || node.name != "exists" {
			continue
		}
		path, result := node.arguments[0].String(), last.results[len(node.results)]
		current.results[path] = result
		for _, ended := range waits {
			if known := ended.results[path]; known != nil && known != result && !ended.hasLateResult {
				ended.hasLateResult, ended.lateNumber = true, current.number
			}
		}
	}
	return waits
}

// applyTimeoutRule leaves the findings in r.errors and r.hasStuckWait.
func (r *interleavingReference) applyTimeoutRule() {
	executions := map[*callNode][]*modelWait{}
	for state := range r.costs {
		if node := state.nodes[0]; node.name == "" && executions[node] == nil {
			executions[node] = listWaits(node)
		}
	}
	followsSuccess, isTolerated, isDirectError := map[[2]int]bool{}, map[string]bool{}, map[string]bool{}
	for _, waits := range executions {
		for index, earlier := range waits {
			for _, later := range waits[index+1:] {
				key := [2]int{earlier.number, later.number}
				followsSuccess[key] = followsSuccess[key] || !earlier.hasTimedOut
			}
		}
	}
	for node, waits := range executions {
		for _, wait := range waits {
			if wait.hasTimedOut && node.failure == "" && (!wait.hasLateResult || followsSuccess[[2]int{wait.number, wait.lateNumber}]) {
				isTolerated[fmt.Sprint(wait.number, wait.results)], isTolerated[fmt.Sprint(wait.number)] = true, true
			} else if wait.hasTimedOut && !wait.hasLateResult {
				isDirectError[fmt.Sprint(wait.number, node.failure)] = true
			}
		}
	}
	// A wait whose result is discarded guards the next read if it succeeds once the other ranks have ended.
	var hasLateSuccess, hasLateTimeout bool
	for state := range r.costs {
		if waits := executions[state.nodes[0]]; len(waits) > 0 && state.lateWaits>>waits[0].number&1 != 0 {
			hasLateSuccess, hasLateTimeout = hasLateSuccess || !waits[0].hasTimedOut, hasLateTimeout || waits[0].hasTimedOut
		}
	}
	clear(r.errors)
	for state, cost := range r.costs {
		node := state.nodes[0]
		if node.failure == "" {
			continue
		}
		causes := slices.DeleteFunc(slices.Clone(executions[node]), func(wait *modelWait) bool {
			return !wait.hasTimedOut || isTolerated[fmt.Sprint(wait.number, wait.results)] || !isDirectError[fmt.Sprint(wait.number, node.failure)]
		})
		isGuarded := hasLateSuccess && slices.Contains(node.parent.messages, "test") && len(executions[node]) == 1 && executions[node][0].hasTimedOut
		switch {
		case isGuarded && len(causes) == 0:
			r.allowsErrors = r.allowsErrors || hasLateTimeout
		case len(causes) == 0:
			lowerCost(r.errors, node.failure, cost)
		case !slices.ContainsFunc(causes, func(wait *modelWait) bool { return state.lateWaits>>wait.number&1 == 0 }):
			r.hasStuckWait = true // No longer wait helps.
		case !slices.ContainsFunc(causes, func(wait *modelWait) bool { return !isTolerated[fmt.Sprint(wait.number)] }):
			r.allowsErrors = true
		}
	}
}

// hiddenLimitStyles extend pollStyles.
var hiddenLimitStyles = []string{
	"delays = [1, 2, 4][1:LIMIT]\nwhile not (TEST):\n  if not delays:\n    GIVE_UP\n  delays.pop(0)\nreturn True",
	"def retry(delays):\n  if TEST:\n    return True\n  if not delays:\n    GIVE_UP\n  return retry(delays[1:])\nreturn retry([1, 2, 4][1:LIMIT])",
	"results = []\nwhile len(results) < LIMIT:\n  results.append(TEST)\n  if results[-1]:\n    return True\nGIVE_UP",
	"count, is_found = 0, False\nwhile count < LIMIT and not is_found:\n  is_found = TEST\n  count += 1\nif not is_found:\n  GIVE_UP\nreturn True",
}

// workLoopTraits occur in the styles that guard no later read, because they change other state than a counter, use that counter, or
// have no exit.
var workLoopTraits = []string{"delays", "results.append", "state[", "elif attempt", "if not is_found:\n    is_found"}

// samplingStyles are the bodies of functions that repeat TEST, but do not wait for a result.
var samplingStyles = []string{
	"results = []\nwhile len(results) < LIMIT:\n  results.append(TEST)\nreturn results[-1]",
	"results = []\nwhile len(results) < LIMIT:\n  results.append(TEST)\nreturn results[-1] or results[-2]",
	"previous = None\nwhile True:\n  result = TEST\n  if result == previous:\n    return result\n  previous = result",
	"def read(previous):\n  result = TEST\n  return result if result == previous else read(result)\nreturn read(None)",
}

// waitingPrograms are the code of rank 0. FIRST and SECOND are waits, AGAIN is another for the CONDITION of FIRST, and SAMPLE has no
// limit. A list keeps the input out of the condition of fail.
var waitingPrograms = []string{
	"FIRST or fail('bug 1')",
	"SAMPLE or fail('bug 1')",
	"FIRST\nCONDITION or fail('bug 1')",
	"FIRST\nprint('test'); SAMPLE or fail('bug 1')",
	"if not FIRST:\n  SAMPLE or fail('bug 1')",
	"FIRST or fail('bug 1', SAMPLE and '' or '')",
	"inputs.append(SAMPLE)\nFIRST or inputs[0] or fail('bug 1')",
	"inputs.append(SAMPLE)\nif not FIRST and inputs[0]:\n  fail('bug 1')",
	"inputs.append(SAMPLE)\nFIRST or inputs[0] or fail('bug 1')\nAGAIN or fail('bug 2')",
	"inputs.append(SAMPLE)\nif FIRST:\n  return\ninputs[0] or fail('bug 1')\nAGAIN or fail('bug 2')",
	"inputs.append(SAMPLE)\nif not FIRST:\n  AGAIN or fail('bug 1')\n  inputs[0] or fail('bug 2')",
	"FIRST or fail('bug 1')\ninputs.append(SAMPLE)\nSECOND or inputs[0] or fail('bug 2')",
	"inputs.append(FIRST)\nSECOND and inputs[0] or fail('bug 1')",
	"FIRST\nSECOND or fail('bug 1')",
}

func generateWaitingScript(seed uint64) styledScript {
	random := rand.New(rand.NewPCG(seed, 11))
	paths := []string{`"/a1"`, `"/a2"`, `"/b1"`}
	generateTest := func() string {
		order := random.Perm(len(paths))
		first, second := "io.exists("+paths[order[0]]+")", "io.exists("+paths[order[1]]+")"
		return selectValue(random, first, first, first, "("+first+" and "+second+")", "("+first+" or "+second+")")
	}
	var functions strings.Builder
	addFunction := func(name, style, test, giveUp string) {
		body := strings.NewReplacer("TEST", test, "LIMIT", fmt.Sprint(2+random.IntN(2)), "GIVE_UP", giveUp).Replace(style)
		fmt.Fprintf(&functions, "def %s(io, rank):\n  %s\n", name, strings.ReplaceAll(body, "\n", "\n  "))
	}
	program, condition := selectValue(random, waitingPrograms...), generateTest()
	for index, name := range []string{"FIRST", "AGAIN", "SECOND"} {
		if test := condition; strings.Contains(program, name) {
			if name == "SECOND" {
				test = generateTest()
			}
			style := selectValue(random, slices.Concat(pollStyles, hiddenLimitStyles)...)
			if slices.ContainsFunc(workLoopTraits, func(trait string) bool { return strings.Contains(style, trait) }) {
				program = strings.ReplaceAll(program, "print('test'); ", "")
			}
			addFunction(strings.ToLower(name), style, test, `print("limit"); return False`)
			program = strings.ReplaceAll(program, name, fmt.Sprintf("wait(io, rank, %s, %d)", strings.ToLower(name), index+1))
		}
	}
	sample := "io.exists(" + selectValue(random, paths...) + ")"
	if random.IntN(2) == 0 && strings.Contains(program, "SAMPLE") {
		addFunction("sample", selectValue(random, samplingStyles...), sample, "")
		sample = `(print("wait 4"), sample(io, rank), print("success 4"))[1]`
	}
	program = strings.NewReplacer("SAMPLE", sample, "CONDITION", condition).Replace(program)
	generated := styledScript{rankCount: selectValue(random, 2, 3), directory: "/"}
	changes := make([][]string, generated.rankCount-1)
	for _, index := range random.Perm(len(paths)) {
		change, other := "io.create("+paths[index]+")", paths[(index+1)%len(paths)]
		owner := random.IntN(len(changes))
		switch random.IntN(12) {
		case 0:
			change += "; io.attempt(io.unlink, " + other + ")"
		case 1, 2:
			change = "if io.exists(" + other + "): " + change
		}
		changes[owner] = append(changes[owner], change)
	}
	var run strings.Builder
	for rank, statements := range slices.Insert(changes, 0, []string{"inputs = []", program}) {
		fmt.Fprintf(&run, "  if rank == %d:\n    %s\n", rank, strings.ReplaceAll(strings.Join(append(statements, "pass"), "\n"), "\n", "\n    "))
	}
	generated.source = fmt.Sprintf(`ranks = %d
def setup(io):
  io.write(io.create("/file", stripe_count = %d, stripe_size = %d), 0, "o" * %d)
def wait(io, rank, poll, number):
  print("wait"); print("wait %%d" %% number)
  is_found = poll(io, rank)
  print("%%s %%d" %% ("success" if is_found else "timeout", number))
  return is_found
%sdef run(io, rank):
%s`, generated.rankCount, stripeCount, stripeSize, stripeCount*stripeSize, &functions, &run)
	return generated
}

func TestSearchFollowsTheRuleForTimeouts(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*waitingScriptCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			generated := generateWaitingScript(seed)
			expected := testutil.RequireValue(enumerateInterleavings(generated, referenceStateLimit))(t)
			if expected == nil {
				t.Skip("the script has too many states")
			}
			expected.applyTimeoutRule()
			source := trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(generated.source)}}
			s := styledSearch{t: t, generated: generated, servers: testutil.RequireValue(workload.Options{}.GetServers())(t)}
			job := testutil.RequireValue(workload.LoadScript(t.Context(), source))(t).NewJob(t.Context())
			s.recorder = job.NewClassRecorder(func() ([]recorder.Endpoint, error) { return workload.StartServers(s.servers) })
			s.compareSearch(expected, false)
			s.compareSearch(expected, true)
		})
	}
}

func TestBoundCoversAnErrorWhoseTimeoutIsToleratedWithOtherResults(t *testing.T) {
	t.Parallel()
	for seed, bound := range map[uint64]int{700404: 1, 900077: 2} {
		source := generateWaitingScript(seed).source
		if _, err := searchScriptToBound(t, source, 0, bound); err == nil {
			t.Errorf("the classes with up to %d preemptions lack the error of\n%s", bound, source)
		}
	}
}
