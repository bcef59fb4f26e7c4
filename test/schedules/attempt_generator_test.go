package schedules

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// This file generates waits that declare their timeouts or ignore them, and loops that only resemble waits.

var attemptingScriptCount = flag.Uint64("attempting-scripts", 150, "number of random scripts with waits and work loops")

// stagedStyles wait for each of PATHS in turn.
var stagedStyles = []string{
	"index = 0\nfor _ in range(LIMIT + 2):\n  if io.exists(PATHS[index]):\n    index += 1\n    if index == len(PATHS):\n      return True\nGIVE_UP",
	"for path in PATHS:\n  count = 0\n  while not io.exists(path):\n    count += 1\n    if count == LIMIT:\n      GIVE_UP\nreturn True",
	"paths, left = PATHS, LIMIT\nwhile paths:\n  if io.exists(paths[0]):\n    paths = paths[1:]\n  elif left == 1:\n    GIVE_UP\n  else:\n    left -= 1\nreturn True",
	"def retry(paths, left):\n  if not paths:\n    return True\n  if io.exists(paths[0]):\n    return retry(paths[1:], left)\n  if left == 1:\n    GIVE_UP\n" +
		"  return retry(paths, left - 1)\nreturn retry(PATHS, LIMIT)",
	"paths = PATHS\nfor _ in range(LIMIT):\n  paths = [path for path in paths if not io.exists(path)]\n  if not paths:\n    return True\nGIVE_UP",
}

// equalStageStyles are stagedStyles whose stages can have equal results. See TestRecursiveWaitWhoseStagesHaveEqualResultsIsNoFinding.
var equalStageStyles = []string{
	"def retry(paths, left):\n  if not paths:\n    return True\n  if left == 0:\n    GIVE_UP\n  if paths[0][1:] in io.list_dir('/'):\n" +
		"    return retry(paths[1:], left)\n  return retry(paths, left - 1)\nreturn retry(PATHS, LIMIT)",
	"def retry(count, left):\n  if count > len(PATHS):\n    return True\n  if left == 0:\n    GIVE_UP\n  if all([io.exists(path) for path in PATHS[:count]]):\n" +
		"    return retry(count + 1, left)\n  return retry(count, left - 1)\nreturn retry(1, LIMIT)",
}

// retryStyles return the number of refusals of ATTEMPT. CHECK may fail for some values of error.
var retryStyles = []string{
	"for count in range(LIMIT + 1):\n  error = ATTEMPT\n  if not error:\n    return count\n  CHECK\nGIVE_UP",
	"count = 0\nwhile True:\n  error = ATTEMPT\n  if not error:\n    return count\n  CHECK\n  count += 1\n  if count > LIMIT:\n    GIVE_UP",
	"errors = []\nwhile True:\n  error = ATTEMPT\n  if not error:\n    return len(errors)\n  CHECK\n  errors.append(error)\n  if len(errors) > LIMIT:\n    GIVE_UP",
	"def retry(count):\n  error = ATTEMPT\n  if not error:\n    return count\n  CHECK\n  if count == LIMIT:\n    GIVE_UP\n  return retry(count + 1)\nreturn retry(0)",
	"def retry(errors):\n  error = ATTEMPT\n  if not error:\n    return len(errors)\n  CHECK\n  if len(errors) == LIMIT:\n    GIVE_UP\n" +
		"  return retry(errors + [error])\nreturn retry([])",
}

// workStyles return the number of items for which TEST has held. STOP never holds, and WORK is a call.
var workStyles = []string{
	"done = []\nfor item in ITEMS:\n  if STOP:\n    break\n  if TEST:\n    WORK\n    done.append(item)\nreturn len(done)",
	"count = 0\nfor _ in range(LIMIT):\n  if not (TEST):\n    continue\n  WORK\n  count += 1\nreturn count",
	"count, step = 0, 0\nwhile step < LIMIT and not STOP:\n  step += 1\n  if TEST:\n    WORK\n    count += 1\nreturn count",
	"count, items = 0, ITEMS\nwhile items:\n  items.pop()\n  if STOP:\n    return count\n  if TEST:\n    WORK\n    count += 1\nreturn count",
	"count = 0\nfor _ in range(2):\n  for item in ITEMS:\n    if TEST:\n      count += 1\nreturn count",
	"def process(items):\n  if not items or STOP:\n    return 0\n  if not (TEST):\n    return process(items[1:])\n  WORK\n  return 1 + process(items[1:])\n" +
		"return process(ITEMS)",
	"def process(left, count):\n  if left == 0:\n    return count\n  if TEST:\n    WORK\n    count += 1\n  return process(left - 1, count)\nreturn process(LIMIT, 0)",
}

func generateAttemptingScript(seed uint64) styledScript {
	random := rand.New(rand.NewPCG(seed, 12))
	paths := []string{`"/a1"`, `"/a2"`, `"/b1"`}
	changes := make([][]string, selectValue(random, 1, 1, 2))
	addChange := func(change string) {
		owner := random.IntN(len(changes))
		changes[owner] = slices.Insert(changes[owner], random.IntN(len(changes[owner])+1), change)
	}
	var functions, program []string
	hasLock, hasTransientFlag := false, false
	for index, count := 0, 1+random.IntN(2); index < count; index++ {
		order, limit := random.Perm(len(paths)), 2+random.IntN(2)
		first, second, isLast := "io.exists("+paths[order[0]]+")", "io.exists("+paths[order[1]]+")", index == count-1
		test := selectValue(random, first, first, "("+first+" and "+second+")", "("+first+" or "+second+")")
		call, input, giveUp := fmt.Sprintf("step%d(io, rank)", index), selectValue(random, paths...), `raise_timeout("timeout")`
		var style, statement string
		switch kind := random.IntN(6); {
		case kind == 0 && !hasLock:
			hasLock, style = true, `print("wait")`+"\n"+selectValue(random, retryStyles...)
			statement = selectValue(random, call, fmt.Sprintf("%s < %d or io.exists(%s) or fail('bug')", call, 1+random.IntN(2), input))
			statement += "\nio.rmdir('/ad/bd')"
		case kind <= 2:
			style = selectValue(random, workStyles...)
			statement = fmt.Sprintf("%s >= %d or fail('bug')", call, selectValue(random, 0, 1, limit))
			if isLast && random.IntN(2) == 0 {
				statement, hasTransientFlag = call+"\nio.unlink("+input+")", count == 1 && random.IntN(3) == 0 && input != paths[0]
			}
		default:
			style = `print("wait")` + "\n" + selectValue(random, selectValue(random, pollStyles, hiddenLimitStyles, stagedStyles, stagedStyles)...)
			statement = selectValue(random, call, call+"\nio.exists("+input+") or fail('bug')")
			if isLast && random.IntN(2) == 0 {
				statement, giveUp = call+"\nio.unlink("+input+")", []string{giveUp, "return False"}[seed%2]
				style = selectValue(random, style, style, `print("wait")`+"\n"+selectValue(random, equalStageStyles...))
			}
		}
		body := strings.NewReplacer(
			"TEST", test, "LIMIT", fmt.Sprint(limit), "GIVE_UP", giveUp, "PATHS", "["+paths[order[0]]+", "+paths[order[1]]+"]",
			"ITEMS", fmt.Sprintf("[1, 2, 3][:%d]", limit), "STOP", selectValue(random, "False", `io.exists("/stop")`),
			"WORK", selectValue(random, "pass", `io.mark("item")`, `io.exists("/other")`), "ATTEMPT", `io.attempt(io.mkdir, "/ad/bd")`,
			"CHECK", selectValue(random, "pass", `"exists" in error and fail("bug")`),
		).Replace(style)
		functions = append(functions, fmt.Sprintf("def step%d(io, rank):\n  %s\n", index, strings.ReplaceAll(body, "\n", "\n  ")))
		program = append(program, statement)
	}
	for _, path := range paths {
		if addChange("io.create(" + path + ")"); hasTransientFlag && path == paths[0] {
			for owner := range changes {
				if slices.Contains(changes[owner], "io.create("+path+")") {
					changes[owner] = append(changes[owner], "io.unlink("+path+")")
				}
			}
		}
	}
	if hasLock {
		addChange("io.mkdir('/ad')" + selectValue(random, "", "\nio.attempt(io.mkdir, '/ad/bd') or io.rmdir('/ad/bd')"))
	}
	source := fmt.Sprintf("ranks = %d\n%sdef run(io, rank):\n", len(changes)+1, strings.Join(functions, ""))
	for rank, statements := range slices.Insert(changes, 0, program) {
		source += fmt.Sprintf("  if rank == %d:\n    %s\n", rank, strings.ReplaceAll(strings.Join(append(statements, "pass"), "\n"), "\n", "\n    "))
	}
	return styledScript{rankCount: len(changes) + 1, directory: "/", source: source}
}

func TestOnlyADeclaredTimeoutIsExemptAmongWaitsAndWorkLoops(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*attemptingScriptCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			generated := generateAttemptingScript(seed)
			source := generated.source
			expected := testutil.RequireValue(enumerateInterleavings(generated, referenceStateLimit))(t)
			if expected == nil {
				t.Skip("the script has too many states")
			}
			hasError := len(expected.errors) > 0 || expected.hasStuckWait
			if _, actual := searchScript(t, source, -1); (actual != nil) != hasError {
				t.Fatalf("the search ends with %v, expected the errors %v of\n%s", actual, expected.errors, source)
			}
			// The limit of each loop can count as a preemption.
			required := listKeysWithinBound(expected.errors, comparedPreemptionCount-strings.Count(source, "def step"))
			_, actual := searchScriptToBound(t, source, 0, comparedPreemptionCount)
			if actual != nil && !hasError || actual == nil && len(required) > 0 {
				t.Fatalf("the bounded search ends with %v, expected the errors %v of\n%s", actual, expected.errors, source)
			}
		})
	}
}
