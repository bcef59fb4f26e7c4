package check_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/stripefs/workload"
)

var lastLoopCount = flag.Uint64("last-loops", 40, "number of random checks whose last loop is compared with the stock interpreter")

// lastLoopFormat takes the statements for a lost page and for another one, and the limit of the sum of all outer variables.
const lastLoopFormat = `
    lost, table, nested, count = [], {}, [[]], 0
    visit, push = add_loss, lost.append
    for index in range(COUNT):
        squares = [number * number for number in range(500)]
        own = []
        if io.read_file("/log", 4096 * index, 1) == b"\x00":
            %s
        else:
            %s
        if len(lost) + len(table) + len(nested[0]) + count + len(own) >= %d:
            fail("selected")
def add_loss(io, items):
    items.append(1)
def copy_items(items):
    copy = list(items)
    copy.append(1)
    return copy
def get_items(items):
    return items
def forward(io, item, function):
    io.for_each([item], function)`

// independentStatements keep nothing for a later iteration.
var independentStatements = []string{
	"pass", "own.append(1)", "own += [1, 2]", "own = copy_items(lost)", "own = lost + [1]; own.append(1)", "own = nested[0][:]; own.append(1)",
	"local = dict(table); local[index] = 1; own = list(local)", "own = [item for item in range(index)]", "own = sorted([index, 1], key = lambda item: -item)",
	"if index == 2: continue", "if io.size('/log') == 4096 * (index + 1): own += [1, 2, 3]", "if io.reached('synced') and index == 9: fail('never')",
}

// dependentStatements can change a later iteration.
var dependentStatements = []string{
	"lost.append(1)", "lost += [1]", "count += 1", "count = count + 1", "count = index", "table[index] = 1", "table |= {index: 1}",
	"table.setdefault(index, 1)", "nested[0].append(1)", "nested[0] += [1]", "alias = nested[:]; alias[0].append(1)", "own = lost; own.append(1)",
	"own = get_items(lost); own += [1]", "own = lost if index else []; own.append(1)", "(own) = lost; own.append(1)", "own, _ = lost, 0; own.append(1)",
	"add_loss(io, lost)", "visit(io, lost)", "push(1)", "max([1], key = push)", "sorted([1], push)", "io.for_each([lost], visit)", "io.for_each([lost], add_loss)",
	"forward(io, lost, visit)", "(lambda items = lost: items.append(1))()", "[items.append(1) for items in nested]", "getattr(lost, 'append')(1)",
	"table.get('absent', lost).append(1)", "[push][0](1)", "break", "return", "for table[index] in [1]: pass",
}

func TestRandomLastLoopsHaveTheFailuresOfTheStockInterpreter(t *testing.T) {
	t.Parallel()
	var dividedCount, mixedCount atomic.Uint64
	t.Cleanup(func() {
		t.Logf("%d checks were divided, and %d fail in some states only", dividedCount.Load(), mixedCount.Load())
		if minimum := *lastLoopCount / 4; dividedCount.Load() < minimum || mixedCount.Load() < minimum {
			t.Errorf("expected at least %d of each", minimum)
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*lastLoopCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := generator{rand.New(rand.NewPCG(seed, 2))}
			blocks := [2][]string{{g.pickString(independentStatements...)}, {g.pickString(independentStatements...)}}
			if block := &blocks[g.IntN(4)/3]; g.IntN(3) > 0 {
				*block = append(*block, g.pickString(dependentStatements...))
			}
			const separator = "\n            "
			body := fmt.Sprintf(lastLoopFormat, strings.Join(blocks[0], separator), strings.Join(blocks[1], separator), 2+g.IntN(3))
			f := newFixture(t, fmt.Sprintf(appendingWorkload, 4+g.IntN(2), `"d" * 4095`, body), workload.Options{})
			divided, partCount := f.exploreParts(explore.Options{WorkBudget: 200_000})
			expected := f.findClasses(true, 0)
			if f.requireSameFailures(divided, expected); f.isPossible(divided.unexplored) || f.isPossible(expected.unexplored) || t.Failed() {
				t.Fatalf("a state is unexplored or has another verdict with the check%s", body)
			}
			if partCount > 1 {
				dividedCount.Add(1)
			}
			if f.isPossible(expected.failed) && f.isPossible(expected.failed.Not()) {
				mixedCount.Add(1)
			}
		})
	}
}
