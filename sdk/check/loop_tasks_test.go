package check

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/script"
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
