package check_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

var restartCount = flag.Uint64("restarts", 100, "number of random restart functions of each kind")

// describingCheck fails in every state, with the whole file system as its message.
const describingCheck = `
def describe_path(io, path):
    if path == "" or path.endswith("dir") or path.split("/")[-1].startswith("step-"):
        return [(name, describe_path(io, path + "/" + name)) for name in io.list_dir(path or "/")]
    return io.exists(path), io.size(path), io.read_file(path), io.read_file(path, 2, 3), io.holds(path, 1, "bc"), io.holds(path, 0, "X")
def report_description(io, description):
    fail(description)
def check(io):
    io.for_each([describe_path(io, "")], report_description)
    io.expect("/a", 1, "bc")
def store_result(io, value):
    io.write(io.create("/result"), 0, repr(value))
`

// restartFixture is a recorded run, with one state for each file system that its crashes can leave.
type restartFixture struct {
	source  string
	graph   *persistence.Graph
	builder *image.Builder
	states  []persistence.Set
}

func newRestartFixture(t *testing.T, source string) *restartFixture {
	graph := newFixture(t, source+describingCheck, workload.Options{SectorSize: 512}).table.GetGraph()
	f := &restartFixture{source: source + describingCheck, graph: graph, builder: image.NewBuilder(graph)}
	program, isKnown := f.buildProgram(t, "    pass"), map[string]bool{}
	for state := range graph.EnumerateStates() {
		crash := slices.Clone(state)
		graph.CloseDownward(crash)
		if description := f.runOnImage(program, crash); !isKnown[description] {
			isKnown[description], f.states = true, append(f.states, crash)
		}
	}
	return f
}

func (f *restartFixture) buildProgram(t *testing.T, restart string) task.Program {
	recorded := *f.graph.Trace
	recorded.Workload.Files = map[string][]byte{"test.star": []byte(f.source + "def restart(io):\n" + restart + "\n")}
	program := testutil.RequireValue(oracle.BuildProgram(&recorded, ""))(t)
	program.Oracle = slices.DeleteFunc(program.Oracle, func(phase task.Phase) bool { return phase.Layer != task.Application })
	return program
}

func describeFailure(failure task.Failure) string {
	if failure.Damage == check.DamageRestartFailed {
		return failure.Damage
	}
	if !strings.Contains(failure.Message, "fail: ") {
		return "expect"
	}
	return failure.Message
}

// runOnImage returns the failures of the stock interpreter and the real client.
func (f *restartFixture) runOnImage(program task.Program, crash persistence.Set) string {
	failures, _ := task.RunProgram(program, f.builder.Build(crash).GetDisks(), nil)
	return describeFailures(failures)
}

func describeFailures(failures []task.Failure) string {
	var descriptions []string
	for _, failure := range failures {
		descriptions = append(descriptions, describeFailure(failure))
	}
	slices.Sort(descriptions)
	return strings.Join(slices.Compact(descriptions), "\n")
}

// requireAgreement compares the classes with each state. check runs in the stock interpreter if isCheckInterpreted.
// It reports whether the evaluator has abandoned restart in some state.
func (f *restartFixture) requireAgreement(t *testing.T, restart string, isCheckInterpreted bool) (isAbandoned bool) {
	t.Helper()
	program := f.buildProgram(t, restart)
	explored := task.Program{Recovery: program.Recovery, Oracle: slices.Clone(program.Oracle)}
	explored.Oracle[0].Run = func(context task.Context, key string) error {
		isAbandoned = isAbandoned || key == check.InterpretedPrefix
		return program.Oracle[0].Run(context, key)
	}
	if isCheckInterpreted {
		explored.Oracle[1].Run = func(context task.Context, key string) error {
			return program.Oracle[1].Run(context, check.InterpretedPrefix+key)
		}
	}
	table := guard.NewTable(f.graph)
	leaves := testutil.RequireValue(explore.FindClasses(table, explored, explore.Options{}))(t).Leaves
	for _, crash := range f.states {
		var failures []task.Failure
		for _, leaf := range leaves {
			if table.Evaluate(leaf.Guard, crash) && leaf.Failure != nil {
				failures = append(failures, *leaf.Failure)
			}
		}
		if actual, expected := describeFailures(failures), f.runOnImage(program, crash); actual != expected {
			t.Fatalf("the classes give %q, expected %q after:\n%s", actual, expected, restart)
		}
	}
	return isAbandoned
}

// compareRestarts tries every pair of operations, and random longer sequences. Only the last abandonedCount operations may be abandoned.
func (f *restartFixture) compareRestarts(t *testing.T, prologue string, conditions, operations []string, abandonedCount int) {
	t.Logf("%d states", len(f.states))
	random := rand.New(rand.NewPCG(*firstSeed, 2))
	compareSequence := func(indexes ...int) {
		lines := []string{"    " + prologue}
		for _, index := range indexes {
			lines = append(lines, "    if "+conditions[random.IntN(len(conditions))]+": "+operations[index])
		}
		restart := strings.Join(lines, "\n")
		if f.requireAgreement(t, restart, random.IntN(4) == 0) && slices.Max(indexes) < len(operations)-abandonedCount {
			t.Fatalf("the evaluator has abandoned:\n%s", restart)
		}
	}
	for first := range operations {
		for second := range operations {
			compareSequence(first, second)
		}
	}
	for range *restartCount {
		indexes := make([]int, 3+random.IntN(3))
		for position := range indexes {
			indexes[position] = random.IntN(len(operations))
		}
		compareSequence(indexes...)
	}
}

func TestRestartChangesDataAsTheStockInterpreterDoes(t *testing.T) {
	t.Parallel()
	newRestartFixture(t, `
def setup(io):
    io.write(io.create("/a"), 0, "ab")
    io.write(io.create("/b"), 0, "0" * 514)
def run(io, rank):
    io.write(io.open("/a"), 2, "cd")
    io.write(io.open("/a"), 4, "ef")
    io.write(io.open("/b"), 511, "12")
`).compareRestarts(t, `a, b = io.open("/a"), io.open("/b")`, []string{
		"True", `io.size("/a") > 2`, `io.holds("/b", 511, "1")`, `not io.holds("/b", 512, "2")`, `b"c" in io.read_file("/a")`,
	}, []string{
		`io.write(a, 0, "X")`, `io.write(a, 3, b"YZ")`, `io.write(a, 8, "W")`, `io.write(a, 9, "")`, `io.write(a, io.size("/a"), "end")`,
		`io.write(a, 1, io.read(b, 510, 9))`, `io.write(b, 510, io.read_file("/a"))`, `io.write(a, 5, data=io.read_file("/a", 2))`,
		`io.write(a, 0, io.sha256(io.read_file("/b")))`,
		`io.truncate(a, 0)`, `io.truncate(a, 3)`, `io.truncate(a, 7)`, `io.truncate(b, 509 + io.size("/a"))`,
		`io.truncate(a, 5 if io.holds("/b", 512, "2") else io.size("/a") // 2)`,
		`a = io.create("/a")`, `io.write(io.create("/c", stripe_count=2), 0, io.read_file("/a") + b"!")`, "return", `fail("stop")`,
		`io.close(a)`, `io.truncate(a, io.size("/a") - 3)`, `io.unlink("/b")`, `io.create("/c", 11)`,
	}, 2)
}

func TestRestartRefusesInvalidArgumentsAsTheServersDo(t *testing.T) {
	t.Parallel()
	f := newRestartFixture(t, `
def setup(io):
    io.write(io.create("/a"), 0, "abc")
def run(io, rank):
    io.mkdir("/dir")
    io.write(io.open("/a"), 3, "de")
`)
	calls := []string{
		`io.truncate, file, io.size("/a") - 4`, `io.write, file, io.size("/a") - 4, "x"`, `io.write, file, -1, ""`, `io.read, file, -1, 1`,
		`io.read, file, 0, -1`, `io.read, file, 1, 1 << 40`, `lambda: io.close(file) or io.close(file)`, `lambda: io.close(file) or io.fsync(file)`,
	}
	for _, path := range []string{`"relative"`, `"/dir/a\x00"`, `"/dir/\x00/b"`, `"/a/\x00"`, `"/dir/" + "x" * 256`, `"/dir/" + "x/" * 2048`} {
		for _, call := range []string{
			"exists, P", "size, P", "list_dir, P", "read_file, P", "holds, P, 0, 'a'", "open, P", "create, P", "mkdir, P", "rmdir, P", "unlink, P",
			"fsync_dir, P", "rename, P, '/b'", "rename, '/a', P",
		} {
			calls = append(calls, "io."+strings.Replace(call, "P", path, 1))
		}
	}
	for _, call := range calls {
		if f.requireAgreement(t, `    file = io.open("/a"); store_result(io, io.attempt(`+call+"))", false) {
			t.Errorf("the evaluator has abandoned %s", call)
		}
	}
}

func TestRestartChangesNamesAsTheStockInterpreterDoes(t *testing.T) {
	t.Parallel()
	var operations []string
	for _, call := range []string{
		`io.unlink, "/a"`, `io.unlink, "/dir/b"`, `io.unlink, "/dir"`, `io.rmdir, "/dir"`, `io.rmdir, "/a"`, `io.mkdir, "/dir"`,
		`io.mkdir, "/newdir"`, `io.create, "/newdir/b"`, `io.create, "/dir"`, `io.create, "/a/b"`, `io.open, "/dir/b"`, `io.fsync_dir, "/dir"`,
		`io.rename, "/a", "/dir/b"`, `io.rename, "/dir/b", "/a"`, `io.rename, "/dir", "/newdir"`, `io.rename, "/newdir", "/dir"`,
		`io.rename, "/dir", "/dir/subdir"`, `io.rename, "/a", "/a"`, `io.read_file, "/a"`, `remove_tree, io`,
	} {
		operations = append(operations, "store_result(io, io.attempt("+call+"))")
	}
	newRestartFixture(t, `
def remove_entry(io, name):
    io.unlink("/dir/" + name)
def remove_tree(io):
    io.for_each_name("/dir", remove_entry)
    for path in ["/a", "/newdir/b"]:
        if io.size(path) > 0:
            io.unlink(path)
    io.rmdir("/dir")
def setup(io):
    io.write(io.create("/a"), 0, "abc")
def run(io, rank):
    io.mkdir("/dir")
    io.write(io.create("/dir/b"), 0, "X")
    io.unlink("/a")
`).compareRestarts(t, "pass", []string{"True", `io.exists("/a")`, `not io.holds("/dir/b", 0, "X")`}, append(operations,
		`io.rename("/dir/b", "/c")`, `io.write(io.create("/a"), 1, "bc")`, `io.for_each(["b"], remove_entry)`,
		`io.attempt(io.unlink, "/" + "x" * 256)`, `io.attempt(io.unlink, "/")`,
	), 1)
}

// The first write gives the file two versions. Forking on the offset of each append would then exceed the budget.
func TestAppendsToOneOfSeveralVersionsStayLazy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fmt.Sprintf(appendingWorkload, 60, `"x" * (step + 1)`, `
    pass
def restart(io):
    file = io.open("/log")
    if io.size("/log") > 10:
        for step in range(40):
            io.write(file, io.size("/log"), "row %d\n" % step)`), workload.Options{})
	if f.findClasses(false, 2048).usesInterpreter {
		t.Error("the lazy evaluator has abandoned restart in some crashes")
	}
}

// listedFilesSource leaves any subset of five files with their data.
const listedFilesSource = `
def setup(io):
    io.mkdir("/dir")
    io.write(io.create("/a"), 0, "abc")
    for name in ["b", "a a", "ccc", "\\u00e9", "d"]:
        io.write(io.create("/dir/" + name), 0, "0")
def run(io, rank):
    for name in io.list_dir("/dir"):
        io.write(io.open("/dir/" + name), 0, "1")
def store_chunks(io, data):
    file = io.create("/index")
    for start in range(0, len(data), 7):
        io.write(file, start, data[start:start + 7])
def accumulate_lines(names):
    text = ""
    for name in names + names[1:]:
        text += name
        text += "\n\n" if "d" in names else "\n"
    return text
def load_index(io):
    return str(io.read_file("/index"))
`

func TestRestartEncodesListingsAsTheStockInterpreterDoes(t *testing.T) {
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	check.SetEagerLimit(0)
	const prologue = `    names = [name for name in reversed(io.list_dir("/dir")) if io.holds("/dir/" + name, 0, "1")]` + "\n    "
	f := newRestartFixture(t, listedFilesSource)
	for encoded, decoders := range map[string][]string{
		`json.encode(names)`: {"json.decode(%s)", "%s.count('c')"},
		`json.encode({name: [len(names), 1.0, None] for name in names}) + "\n"`: {"json.decode(%s).items()", "json.decode(%s.strip())", `json.decode(%s.partition("\n")[0])`, `json.decode(%s.strip("}"), 1)`},
		`"v1\n " + json.encode(names) + " \n"`:                                  {`json.decode(%s.partition("\n")[2])`, "json.decode(%s[3:])", "json.decode(%s[1:], 1)", "json.decode(%s[3:12], 1)", "json.decode(%s.strip(), 1)"},
		`"\n".join(names)`:                                                      {"%s.splitlines()", "%s.split()", `%s.split("\n")`},
		`",".join(names) + ",end,"`:                                             {`%s.split(",")`},
		`"".join([name + "\n" for name in names])`:                              {"%s.splitlines()", `%s.split("\n")`},
		`"3\n" + " ".join(names) + " "`:                                         {`%s.partition("\n")`, `%s.partition("c")[2].split(" ")`, "%s.strip().split()", `%s.lstrip("3")`},
		`"%d: %s\n" % (len(names), names)`:                                      {`%s.split(",")`, `%s.rstrip("\n")`},
		`"<{0}{0!r}>".format("".join(names))`:                                   {"%s"},
		`"<{}>".format(",".join(names))`:                                        {`%s.strip(">").partition("<")`},
		`json.encode({"names": tuple(names)})`:                                  {"json.decode(%s)"},
		`accumulate_lines(names)`:                                               {"%s.splitlines()", `%s.strip().split("\n")`},
		`bytes([48 + int(name in names) for name in io.list_dir("/dir")])`:      {"%s[1:]"},
		`bytes("[" + "".join(names)) + b"]"`:                                    {"%s[2:5]"},
	} {
		for _, decoder := range decoders {
			for _, writer := range []string{`io.write(io.create("/index"), 0, %s)`, "store_chunks(io, %s)"} {
				restart := prologue + fmt.Sprintf(writer+"; store_result(io, hash(repr(("+decoder+",))))", encoded, "load_index(io)")
				t.Run(fmt.Sprintf(decoder, fmt.Sprintf(writer, encoded)), func(t *testing.T) {
					if f.requireAgreement(t, restart, false) {
						t.Error("the evaluator has abandoned restart")
					}
				})
			}
		}
	}
}

func TestRestartAppendsAListingAsTheStockInterpreterDoes(t *testing.T) {
	t.Parallel()
	f := newRestartFixture(t, listedFilesSource)
	for _, next := range []string{"offset + len(name) + 1", `io.size("/index")`, "offset + 2"} {
		if f.requireAgreement(t, `    file, offset = io.create("/index"), 0
    for name in io.list_dir("/dir"):
        if io.holds("/dir/" + name, 0, "1"):
            io.write(file, offset, name + "\n")
            offset = `+next+`
    store_result(io, load_index(io).splitlines())`, false) {
			t.Errorf("the evaluator has abandoned the writes at %s", next)
		}
	}
}

func TestRestartThatWritesTheChecksumOfAListingStaysLazy(t *testing.T) {
	t.Parallel()
	var violation error
	if newFixture(t, `
def setup(io):
    [io.write(io.create("/%d" % index), 0, "0") for index in range(12)]
def run(io, rank):
    [io.write(io.open("/%d" % index), 0, "1") for index in range(12)]
def restart(io):
    body = ",".join([name for name in io.list_dir("/") if io.holds("/" + name, 0, "1")])
    io.write(io.create("/manifest"), 0, io.sha256(body) + body)
`, workload.Options{}).findClasses(false, 512).usesInterpreter {
		violation = errors.New("the lazy evaluator has abandoned restart in some crashes")
	}
	testutil.ExpectKnownBug(t, "a written checksum of a listing enumerates", violation)
}

func TestRestartResumesALoopAsTheStockInterpreterDoes(t *testing.T) {
	t.Parallel()
	f := newRestartFixture(t, `
def setup(io):
    io.create("/a")
def run(io, rank):
    for step in range(4):
        io.write(io.open("/a"), step, "abcd"[step])
`)
	for _, steps := range []string{"range(first, 4)", "(0, 1, 2, 3, 4)[first:]", "range(first, 2 * first)", "range(first, 9, 2)"} {
		if f.requireAgreement(t, `    first, offset = io.size("/a"), io.size("/a")
    for step in `+steps+`:
        io.write(io.open("/a"), offset, str(step) * 2)
        offset += 1
        if io.holds("/a", 1, "\x00"):
            break`, false) {
			t.Errorf("the evaluator has abandoned the loop over %s", steps)
		}
	}
}

func TestRestartSavesACheckpointAsTheStockInterpreterDoes(t *testing.T) {
	t.Parallel()
	f := newRestartFixture(t, `
def setup(io):
    io.write(io.create("/a"), 0, "abc")
def run(io, rank):
    for step in (1, 2):
        io.checkpoint("/dir", step, "old", keep=1)
`)
	for _, call := range []string{
		`io.checkpoint, "/dir", 2, "new"`, `io.checkpoint, "/dir", 3, "new", layout="shared-file", keep=1`,
		`io.checkpoint, "/a", 1, ""`, `io.checkpoint, "/dir", 1 + len(io.list_dir("/")), io.read_file("/a")`,
	} {
		if f.requireAgreement(t, "    store_result(io, io.attempt("+call+"))", false) {
			t.Errorf("the evaluator has abandoned %s", call)
		}
	}
}

func TestRestartAdvancesTwoCountersAsTheStockInterpreterDoes(t *testing.T) {
	t.Parallel()
	f := newRestartFixture(t, `
def setup(io):
    io.create("/a")
def run(io, rank):
    for step in range(4):
        io.write(io.open("/a"), step, "abcd"[step])
        io.create("/entry%d" % step)
`)
	conditions := []string{"last == 1", "last >= 2", "total > 3", `io.exists("/entry2")`, `io.holds("/a", 1, "b") and last != 3`}
	f.compareRestarts(t, `last, total = [int(field) for field in ["0 0", "1 3", "2 9", "3 18", "4 30"][io.size("/a")].split(" ")]`, conditions, []string{
		`last, total = last + 1, total + io.size("/a"); store_result(io, (last, total))`,
		`total -= last; store_result(io, total + len(io.list_dir("/")))`,
		`last = last + ([1] if io.exists("/entry3") else [2, 3])[-1]; store_result(io, last - total)`,
		`store_result(io, last + (1 if io.exists("/entry1") else "error"))`,
	}, 0)
}
