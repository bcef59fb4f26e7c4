package check

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/trace"
)

func TestOnlyLoopsWithIndependentIterationsAreDivided(t *testing.T) {
	for body, expectedCount := range map[string]int{
		"for i in range(COUNT): io.size(str(i))":                                        3,
		"'text'|for i, j in {1: 2, 3: 4}.items(): x = [k + j for k in (i,)]":            2,
		"for i in range(1000):| if i: x = 1| else: x = 2| x += 1| for j in (x,): break": 250,
		"for i in range(3): (lambda j: i + j)(1)":                                       3,
		"for i in range(3):| if i: fail(x)| x = 1":                                      0,
		"for i in range(3):| if i == 0: x = 0| x += 1":                                  0,
		"for i in range(3):| if i == 0: x = {}| x[i] = 1":                               0,
		"for i in range(3):| for j in range(1 - i): x = j| (lambda: x)()":               0,
		"for i in range(3):| if i: break":                                               0,
		"io.for_each(range(COUNT), check)":                                              3,
		"io.for_each(io.list_dir('/'), check)":                                          0,
		"for i in range(3): return":                                                     0,
		"for i in range(3): io = None":                                                  0,
		"for i in [[]] * 3: i.append(1)":                                                0,
		"for i in io.list_dir('/'): pass":                                               0,
		"for i in range(1 // 0): pass":                                                  0,
		"x = []|for i in range(3): x.append(i)":                                         0,
		"for i in range(3): pass|fail(i)":                                               0,
	} {
		source := "COUNT = 3\ndef check(io):" + strings.ReplaceAll("|"+body, "|", "\n ")
		loaded, err := script.Load(t.Context(), trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}})
		if err != nil {
			t.Fatal(err)
		}
		taskCount := 0
		if divided := divideLoop(loaded); divided != nil {
			taskCount = len(divided.items)
		}
		if taskCount != expectedCount {
			t.Errorf("%q is divided into %d tasks, expected %d", body, taskCount, expectedCount)
		}
	}
}

func TestOnlyLastLoopsWithIndependentIterationsAreSliced(t *testing.T) {
	const functions = `
def push(x): x.append(1)
def grow(x, y): x += y
def collect(x):
 y = []
 y.append(x)
 y += [x]
 return y
def hidden(x): x[0] = 1
def check(io):
 s = [[0]]`
	for body, isExpected := range map[string]bool{
		"for i in s: collect(s)":                                    true,
		"push(s)|if not s: return|if s:| for i in s: fail(s[0], i)": true,
		"for i in s:| t = {}| t[i] = s| n = 0| n += len(s)":         true,
		"for i in s: sorted(s, key = lambda x: x)":                  true,
		"for i in s: pass|fail(s)":                                  false,
		"for i in s: return":                                        false,
		"for i in s: i.append(1)":                                   false,
		"for i in s: push(i)":                                       false,
		"for i in s: grow(i, s)":                                    false,
		"for i in s: s[0][0] = i":                                   false,
		"for i in s: [0 for i[0] in s]":                             false,
		"for i in s:| t = s or []| t.pop()":                         false,
		"for i in s:| t, u = [s, s]| t.pop()":                       false,
		"for i in s:| t = [s]| t[0].pop()":                          false,
		"for i in s:| t = []| [t.pop() for t in s]":                 false,
		"for i in s: getattr(i, 'pop')()":                           false,
		"n = 0|for i in s: n += 1":                                  false,
		"n = 0|for i in s:| if n: fail(n)| n = i":                   false,
		"f = s.pop|for i in range(2): f()":                          false,
		"f = s.append|for i in range(2): max([1], key = f)":         false,
		"f = s.append|for i in range(2): sorted([1], f)":            false,
		"f = s.append|for i in range(2): sorted(*[[1], f])":         false,
		"f = push|for i in s: io.for_each([s], f)":                  false,
		"f = push|for i in s: io.for_each([s], function = f)":       false,
		"for i in s: io.for_each([i], collect)":                     true,
		"for i in s: ALIAS(i)\nALIAS = hidden":                      false,
		"for i in s: late(i)\nif True:| def late(x): x.pop()":       false,
	} {
		source := functions + strings.ReplaceAll("|"+body, "|", "\n ")
		loaded, err := script.Load(t.Context(), trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}})
		if err != nil {
			t.Fatal(err)
		}
		if isSliced := sliceLastLoop(loaded) != nil; isSliced != isExpected {
			t.Errorf("%q is sliced: %v, expected %v", body, isSliced, isExpected)
		}
	}
}
