package check_test

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/stripefs/workload"
)

// counterSource takes the number of blocks, the body of the loop, and the failing condition.
const counterSource = `COUNT = %d
def setup(io):
    io.write(io.create("/table", stripe_count = 1), 0, "o" * 4096 * COUNT)
def run(io, rank):
    io.write(io.open("/table"), 0, "n" * 4096 * COUNT)
def check(io):
    a, b, news, olds = 0, 3, [], []
    for index in range(COUNT):
        is_new, is_old = io.holds("/table", 4096 * index, "n"), io.holds("/table", 4096 * index, "o")
        %s
    if %s:
        fail("selected")
`

func TestSumsOfCountersHaveTheFailuresOfTheStockInterpreter(t *testing.T) {
	const exclusive = "if is_new: a += 1\n        elif is_old: b += 1"
	const lists = "is_new and news.append(index); is_old and olds.append(index)"
	for _, test := range [][2]string{
		{exclusive, "a + b != COUNT + 3"}, {"a += 8 if is_new else 0; b += 8 if is_old else 0", "b + a != 8 * COUNT + 3"},
		{lists, "len(news) + len(olds) < COUNT"},
	} {
		f := newFixture(t, fmt.Sprintf(counterSource, 48, test[0], test[1]), workload.Options{})
		if result := f.findClasses(false, 0); len(result.Leaves) > 0 {
			t.Errorf("%q has the leaves %+v, expected none", test, result.Leaves)
		}
	}
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	check.SetEagerLimit(0)
	for _, body := range []string{
		exclusive, "if is_new: a += 1\n        elif index != 2: b += 1", "if is_new: a += 1\n        if is_new or index % 2: b += 1",
		"if is_new: a += 2\n        else: b += 2 - index // 5", "if is_new: a += 1\n        elif index == 3: a, b = 0, a\n        else: b += 1",
		"a = a + 1 if is_new else a; b += int(is_old and index > 0)", "if is_old: b -= 1\n        else: a -= 1", lists + "; a = len(news); b = len(olds[1:])",
	} {
		for _, condition := range []string{"a + b == 8", "a + b + a > 10", "(b + 2) + (a - 1) in (6, 10)"} {
			f := newFixture(t, fmt.Sprintf(counterSource, 6, body, condition), workload.Options{})
			f.requireSameFailures(f.findClasses(false, 0), f.findClasses(true, 0))
		}
	}
}
