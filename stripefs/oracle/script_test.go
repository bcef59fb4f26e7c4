package oracle_test

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs/oracle"
)

var checkFailed = []string{"check failed"}

// newCheck returns a script that creates /new without syncing, and whose check starts at line 13.
func newCheck(lines ...string) string {
	return `def setup(io):
    io.write(io.create("/old", stripe_size=4096), 0, io.pattern("old", 10000))
    io.mkdir("/d")
    io.create("/d/b")
    io.create("/d/a")
def run(io, rank):
    new = io.create("/new")
    io.write(new, 0, io.pattern("new", 400000))
    io.mark("written")
    io.fsync(new)
    io.mark("synced")
def check(io):
    ` + strings.Join(lines, "\n    ") + `
def require(actual, expected):
    if actual != expected: fail("%r is not %r" % (actual, expected))
def check_name(io, name):
    require(name, "a")
def check_item(io, item):
    item["values"].append(0)
    require(len(item["values"]), item["count"] + 1)
def recurse(io, item):
    io.for_each([item], recurse)
`
}

func TestCheckReadsRecoveredFiles(t *testing.T) {
	runScenarios(t, []scenario{
		{name: "exists", script: newCheck(`require([io.exists(p) for p in ["/", "/d/", "/d/../old", "/old/x", "/none/x"]], [True, True, True, False, False])`)},
		{name: "size", script: newCheck(`require(io.size("/old"), 10000)`)},
		{name: "list_dir", script: newCheck(`require(io.list_dir("/d"), ["a", "b"])`)},
		{name: "read_file", script: newCheck(
			`data = io.pattern("old", 10000)`,
			`require([io.read_file("/old"), io.read_file("/old", 4000, 200), io.read_file("/old", offset=9999, length=5)], [data, data[4000:4200], data[9999:]])`,
			`require([io.read_file("/old", 10000), io.read_file("/old", 1 << 62, 1 << 62), io.read_file("/old", 5, 0)], [b""] * 3)`)},
		{name: "crc32", script: newCheck(`require(io.crc32("123456789"), 0xcbf43926)`)},
		{name: "pattern", script: newCheck(`require([io.pattern("x", 5), len(io.pattern("x", 7)), len(io.pattern("x", 0))], [io.pattern("x", 100)[:5], 7, 0])`)},
		{name: "holds", script: newCheck(
			`data = io.pattern("old", 10001)`,
			`require([io.holds("/old", 4000, data[4000:9000]), io.holds("/old", 0, "")], [True, True])`,
			`require([io.holds("/old", 1, data[:9]), io.holds("/old", 0, data), io.holds("/old", 10000, b"\x00"), io.holds("/none", 0, ""), io.holds("/d", 0, "")], [False] * 5)`)},
		{name: "unknown label", script: newCheck(`require(io.reached("never"), False)`)},
	})
}

func TestCallbacksFromOneFactoryAreDistinct(t *testing.T) {
	script := `def make_checker(expected):
    def check_item(io, item%s):
        if item != expected: fail("expected " + expected)
    return check_item
check_a, check_b = make_checker("a"), make_checker("b")
def run(io, rank):
    io.create("/a")
def check(io):
    for callback in [check_a, check_b]:
        %s
`
	var scenarios []scenario
	for _, parameter := range []string{"", ", expected = expected"} {
		for _, call := range []string{`io.for_each(["a"], callback)`, `io.for_each_name("/", callback)`} {
			source := fmt.Sprintf(script, parameter, call)
			scenarios = append(scenarios, scenario{name: call + parameter, script: source, expected: checkFailed, message: "expected b"})
		}
	}
	runScenarios(t, scenarios)
}

func TestCheckDependsOnTheCut(t *testing.T) {
	expect := `if io.reached(%s) and io.exists("/new"): io.expect("/new", 0, io.pattern("new", 400000))`
	runScenarios(t, []scenario{
		{name: "after fsync", script: newCheck(strings.Replace(expect, "%s", `"synced"`, 1))},
		{name: "before fsync", script: newCheck(strings.Replace(expect, "%s", `"written"`, 1)), expected: checkFailed, message: "test.star:13: /new: expected 400000 bytes ("},
		{name: "holds on 98 unsynced sectors", script: newCheck(`if not io.holds("/new", 0, io.pattern("new", 400000)): io.expect("/old", 0, io.pattern("old", 10))`)},
		{name: "checksum of 98 unsynced sectors", script: newCheck(`if io.exists("/new") and io.crc32(io.read_file("/new")) == 1 << 32: fail()`)},
		{name: "parity of that checksum", script: newCheck(`if io.exists("/new") and io.crc32(io.read_file("/new")) % 2: pass`),
			runBudget: 500, expected: []string{"test.star:13"}},
	})
}

func TestCheckSpawnsFunctions(t *testing.T) {
	runScenarios(t, []scenario{
		{name: "items are copied", script: newCheck(`item = {"values": [], "count": 0}`, `io.for_each([item, {"values": [(1, None)], "count": 1}], check_item)`, `item["count"] = 5`)},
		{name: "one item fails", script: newCheck(`io.for_each(["a", "c"], check_name)`), expected: checkFailed, message: `"c" is not "a"`},
		{name: "names", script: newCheck(`io.for_each_name("/d", check_name)`), expected: checkFailed, message: `"b" is not "a"`},
		{name: "closure", script: newCheck(`io.for_each([1], lambda io, item: fail(item))`), expected: checkFailed, message: "fail: 1"},
		{name: "function as item", script: newCheck(`io.for_each([[require]], require)`), expected: checkFailed, message: "expected plain data"},
		{name: "cyclic item", script: newCheck(`item = []`, `item.append(item)`, `io.for_each([item], require)`), expected: checkFailed, message: "nested more than"},
	})
}

func TestCheckErrorsNameTheLine(t *testing.T) {
	runScenarios(t, []scenario{
		{name: "fail", script: newCheck(`fail("broken")`), expected: checkFailed, message: "test.star:13: fail: broken"},
		{name: "missing file", script: newCheck(`io.size("/none")`), expected: checkFailed, message: "test.star:13: size /none: no such file or directory"},
		{name: "missing directory", script: newCheck(`io.for_each_name("/old", check_name)`), expected: checkFailed, message: "for_each_name /old: not a directory"},
		{name: "relative path", script: newCheck(`io.exists("old")`), expected: checkFailed, message: "path is not absolute"},
		{name: "negative offset", script: newCheck(`io.expect("/old", -1, "x")`), expected: checkFailed, message: "invalid argument"},
		{name: "write", script: newCheck(`io.unlink("/old")`), expected: checkFailed, message: "test.star:13: "},
	})
}

func TestCheckLimitsAreNotFailures(t *testing.T) {
	runScenarios(t, []scenario{
		{name: "loop", script: newCheck(`while True: len("")`), expected: []string{"test.star:13"}, message: "interpreter steps"},
		{name: "loop of calls", script: newCheck(`while True: io.exists("/old")`), expected: []string{"test.star:13"}},
		{name: "recursion", script: newCheck(`check(io)`), expected: []string{"test.star:13"}, message: "recursion limit"},
		{name: "nested for_each", script: newCheck(`io.for_each([0], recurse)`), expected: []string{"test.star:22"}, message: "nested more than"},
	})
}

func TestReplayDescribesWhereAFileDiffers(t *testing.T) {
	for data, expected := range map[string]string{
		`"abcdefghijklmnopqrstuvwxyz"`: "a file that ends at offset 24",
		`"abXYef"`:                     "2 bytes (63 64) at offset 2",
		`"abcdef" + "x" * 18`:          "14 zero bytes at offset 6",
	} {
		recorded := recordScript(t, `def setup(io):
    io.write(io.create("/f"), 0, "abcdef" + "\x00" * 14 + "uvwx")
def run(io, rank):
    io.mark("idle")
def check(io):
    io.expect("/f", 0, `+data+")\n", "")
		graph, err := persistence.Build(recorded)
		if err != nil {
			t.Fatal(err)
		}
		program, err := oracle.BuildProgram(recorded, "")
		if err != nil {
			t.Fatal(err)
		}
		failures, _ := task.RunProgram(program, image.NewBuilder(graph).Build(graph.NewSet()).GetDisks(), func(int32) bool { return false })
		if len(failures) != 1 || failures[0].Recovered != expected {
			t.Errorf("failures for %s are %+v, expected one that recovered %q", data, failures, expected)
		}
	}
}
