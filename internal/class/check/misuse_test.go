package check_test

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

func TestOnlyReachableMistakesAreErrors(t *testing.T) {
	t.Parallel()
	const prologue = `
    sizes = []
    def count_pages(letter):
        return len([index for index in range(COUNT) if io.holds("/log", 4096 * index, letter)])
    def count_others(letter):
        return len([index for index in range(COUNT - 1, -1, -1) if not io.holds("/log", 4096 * index, letter)])
    `
	for _, test := range []struct {
		body, expectedError string
		fails               bool
	}{
		{body: `if count_pages("d") + count_others("d") != COUNT: io.reached("never")`},
		{body: `if count_pages("d") + count_others("d") != COUNT: return False`},
		{body: `if count_pages("d") == 3: io.reached("never")`, expectedError: "never marks"},
		{body: `return count_pages("d") != 3`, expectedError: "check returned False"},
		{body: `return [index for index in [0] if count_pages("d") == 3]`, expectedError: "check returned a list"},
		{body: `return (io.size("/log") > 0, None)`, expectedError: "check returned a tuple"},
		{body: `return {name: "short" for name in io.list_dir("/") if io.size("/log") == 0}`, expectedError: "check returned a dict"},
		{body: `return set([name for name in io.list_dir("/") if io.size("/log") == 0])`, expectedError: "check returned a set"},
		{body: `return count_others("d")`, expectedError: "check returned an integer"},
		{body: `io.for_each([0], list_results)`, expectedError: "list_results returned a list"},
		{body: `io.for_each([0], lambda io, offset: io.holds("/log", offset, "d"))`, expectedError: "lambda returned False"},
		{body: `io.for_each([0], lambda io, item: io.size("/log") + 1 or fail("empty"))`},
		{body: `io.for_each([0], lambda io, item: json.decode('{"step": [1]}')["step"])`},
		{body: `sizes.append(sizes); return sizes`, expectedError: "check returned a list"},
		{body: `return [index for index in [0] if io.size("/log") < 0]`},
		{body: `return count_pages("d") + count_others("d") - COUNT`},
		{body: `return [[io.expect("/log", 0, "")], (io.exists("/log"), None)]`},
		{body: `io.for_each([0], lambda io, item: io.size("/log")); io.for_each([0], lambda io, item: json.decode("[1]"))`},
		{body: `return io.read_file("/log", 0, 1)`},
		{body: `io.for_each([3], has_pages)`, expectedError: "has_pages returned False"},
		{body: `io.expect("/log", 0, "d"); return io.size("/log") > 0`, fails: true},
		{body: `io.expect("/log", 0, "d"); io.for_each([0], has_pages)`, fails: true},
		{body: `io.for_each([1], lambda io, item: sizes.append(io.size("/log"))); 4096 in sizes and fail("one page") or None`, fails: true},
		{body: `io.for_each_name("/", lambda io, name: sizes.append(name)); fail("no log") if sizes != ["log"] else None`},
		{body: `io.for_each([0], CALLBACKS[0])`, fails: true},
		{body: `json.decode(json.encode_indent(["\x7f"], indent = " ")) == ["\x7f"] or fail("differs")`},
		{body: `json.decode("[" * 20000000, 1) == 1 or fail("is valid")`},
	} {
		t.Run(test.body, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fmt.Sprintf(appendingWorkload, 14, `"d" * 4095`, prologue+test.body+`
def has_pages(io, count):
    return io.size("/log") > 4096 * count
def list_results(io, offset):
    return [[io.holds("/log", offset, "d")]]
CALLBACKS = [lambda io, offset: io.expect("/log", offset, "d")]`), workload.Options{})
			result := f.findClasses(false, 0)
			err := f.program.Oracle[len(f.program.Oracle)-1].Validate()
			if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("got the error %v, expected %q", err, test.expectedError)
			}
			if f.isPossible(result.failed) != test.fails || f.isPossible(result.unexplored) {
				t.Errorf("the leaves are %+v, expected fails = %t and no limit", result.Leaves, test.fails)
			}
		})
	}
}
