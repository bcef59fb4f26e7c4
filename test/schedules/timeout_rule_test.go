package schedules

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// This file compares the search with the rule for timeouts in docs/schedules.md, on all interleavings. No wait of its scripts has a
// required form, so each fail is a finding. raise_timeout is one only if rank 0 reaches it after the end of all other ranks.

var waitingScriptCount = flag.Uint64("waiting-scripts", 60, "number of random scripts to compare with the rule for timeouts")

// hiddenLimitStyles extend pollStyles.
var hiddenLimitStyles = []string{
	"delays = [1, 2, 4][1:LIMIT]\nwhile not (TEST):\n  if not delays:\n    GIVE_UP\n  delays.pop(0)\nreturn True",
	"def retry(delays):\n  if TEST:\n    return True\n  if not delays:\n    GIVE_UP\n  return retry(delays[1:])\nreturn retry([1, 2, 4][1:LIMIT])",
	"results = []\nwhile len(results) < LIMIT:\n  results.append(TEST)\n  if results[-1]:\n    return True\nGIVE_UP",
	"count, is_found = 0, False\nwhile count < LIMIT and not is_found:\n  is_found = TEST\n  count += 1\nif not is_found:\n  GIVE_UP\nreturn True",
}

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
	"FIRST\nSAMPLE or fail('bug 1')",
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

func generateWaitingScript(seed uint64, declaresTimeout bool) styledScript {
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
	for _, name := range []string{"FIRST", "AGAIN", "SECOND"} {
		if test := condition; strings.Contains(program, name) {
			if name == "SECOND" {
				test = generateTest()
			}
			style := selectValue(random, slices.Concat(pollStyles, hiddenLimitStyles)...)
			addFunction(strings.ToLower(name), style, test, `print("limit"); return False`)
			program = strings.ReplaceAll(program, name, fmt.Sprintf("wait(io, rank, %s)", strings.ToLower(name)))
		}
	}
	sample := "io.exists(" + selectValue(random, paths...) + ")"
	if random.IntN(2) == 0 && strings.Contains(program, "SAMPLE") {
		addFunction("sample", selectValue(random, samplingStyles...), sample, "")
		sample = "wait(io, rank, sample)"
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
	if declaresTimeout {
		program = strings.Replace(program, "fail('bug 1'", "raise_timeout('timeout'", 1)
	}
	var run strings.Builder
	for rank, statements := range slices.Insert(changes, 0, []string{"inputs = []", `print("wait")`, program}) {
		fmt.Fprintf(&run, "  if rank == %d:\n    %s\n", rank, strings.ReplaceAll(strings.Join(append(statements, "pass"), "\n"), "\n", "\n    "))
	}
	generated.source = fmt.Sprintf(`ranks = %d
def setup(io):
  io.write(io.create("/file", stripe_count = %d, stripe_size = %d), 0, "o" * %d)
def wait(io, rank, poll):
  return poll(io, rank)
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
			generated := generateWaitingScript(seed, seed%2 == 0)
			expected := testutil.RequireValue(enumerateInterleavings(generated, referenceStateLimit))(t)
			if expected == nil {
				t.Skip("the script has too many states")
			}
			source := trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(generated.source)}}
			s := styledSearch{t: t, generated: generated, servers: testutil.RequireValue(workload.Options{}.GetServers())(t)}
			job := testutil.RequireValue(workload.LoadScript(t.Context(), source))(t).NewJob(t.Context())
			s.recorder = job.NewClassRecorder(func() ([]recorder.Endpoint, error) { return workload.StartServers(s.servers) })
			s.compareSearch(expected, false)
			s.compareSearch(expected, true)
		})
	}
}

// In the last script, the error needs a read of a transient marker.
func TestBoundCoversAnErrorAfterATimeout(t *testing.T) {
	t.Parallel()
	for seed, bound := range map[uint64]int{700404: 1, 900077: 2, 8001737: 1} {
		source := generateWaitingScript(seed, false).source
		if _, err := searchScriptToBound(t, source, 0, bound); err == nil {
			t.Errorf("the classes with up to %d preemptions lack the error of\n%s", bound, source)
		}
	}
}

func TestDeclaredTimeoutBesideAMarkerThatIsRemovedDuringTheLastAttemptIsNoFinding(t *testing.T) {
	t.Parallel()
	source := generateWaitingScript(1153, true).source
	testutil.RequireValue(searchScriptToBound(t, source, 0, 2))(t)
	testutil.RequireValue(searchScript(t, source, -1))(t)
}
