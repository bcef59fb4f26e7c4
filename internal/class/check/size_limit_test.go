package check_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/stripefs/workload"
)

func TestOversizedResultIsUnexplorableWithItsLine(t *testing.T) {
	for statement, reason := range map[string]string{
		`items.extend(range(1 << 30))`:                        "an extended list",
		`items += range(1 << 30)`:                             "an extended list",
		`items * (1 << 24)`:                                   "a repeated list",
		`items *= 1 << 24`:                                    "a repeated list",
		`(1 << 24) * tuple(items)`:                            "a repeated tuple",
		`"".join(["x" * 65536] * 16384)`:                      "a result of join",
		`("x" * 65536).join([""] * 16385)`:                    "a result of join",
		`("x" * 32768).replace("x", "y" * 32768)`:             "a result of join",
		`"%s" % (["x" * 65536] * 16384)`:                      "a result of join",
		`"{a}".format(a = ["x" * 65536] * 16384)`:             "a result of join",
		`str({1: ["x" * 65536] * 16384})`:                     "a result of join",
		`json.encode(["x" * 65536] * 16384)`:                  "a result of join",
		`json.encode_indent([range(1 << 30)])`:                "a result of join",
		`json.encode({"a": range(1 << 30)})`:                  "a result of join",
		`("{0}" * 16384).format("x" * 65536)`:                 "a result of join",
		`("{b!s}" * 16384).format(1, a = 2, b = "x" * 65536)`: "a result of join",
		`set(items).difference(range(1 << 30))`:               "the range in a call",
		`set(items).intersection(range(1 << 30))`:             "the range in a call",
		`set(items).issubset(range(1 << 30))`:                 "the range in a call",
		`("%(a)s" * 16384) % {"a": "x" * 65536}`:              "a result of join",
		`max(*range(1 << 30))`:                                "the range in a call",
		`set(items).union(range(1 << 30))`:                    "the range in a call",
	} {
		t.Run(statement, func(t *testing.T) {
			// A final loop runs from a copy of check.
			f := newFixture(t, fmt.Sprintf(appendingWorkload, 1, `"x"`, `
    for step in range(2):
        items = [1, 2]
        if io.size("/log") == 0: `+statement), workload.Options{})
			result := f.findClasses(false, 0)
			if f.isPossible(result.failed) || !f.isPossible(result.unexplored.Not()) || !slices.ContainsFunc(result.Leaves, func(leaf explore.Leaf) bool {
				return leaf.Limit != nil && strings.HasPrefix(leaf.Limit.Reason, reason) && leaf.Limit.Source == "test.star:16"
			}) {
				t.Errorf("the leaves are %+v, expected only the limit %q at line 16 for an empty file", result.Leaves, reason)
			}
		})
	}
}
