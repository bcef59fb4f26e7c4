package check_test

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/stripefs/workload"
)

func TestEncodedChoicesHaveTheLengthAndBytesOfTheStockInterpreter(t *testing.T) {
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	check.SetEagerLimit(0)
	const prologue = `    names = [name for name in io.list_dir("/dir") if io.holds("/dir/" + name, 0, "1")]
    others = [name for name in io.list_dir("/dir") if io.holds("/dir/" + name, 0, "0")]
    selected = names if "b" in names else {"others": others, "count": 7 * len(names)}
    `
	f := newRestartFixture(t, listedFilesSource)
	for _, encoded := range []string{
		`json.encode(selected)`,
		`json.encode([names, [], others, "end"])`,
		`json.encode({name: selected for name in others})`,
		`json.encode([["x"] + names, 5 * len(others), None if "d" in names else others])`,
		`"v1 " + json.encode([selected, names]) + "\n"`,
		`" - ".join([name + ("!" if "d" in names else "") for name in others])`,
	} {
		for _, observed := range []string{"len(data)", "data[9:13]", "data[0:len(data)][-3:]"} {
			f.requireAgreement(t, prologue+"data = "+encoded+"; store_result(io, hash(repr(("+observed+",))))", false)
		}
	}
}

func TestRestartThatRewritesALongJSONStateStaysLazy(t *testing.T) {
	t.Parallel()
	const source = `
def save_state(io, data):
    file = io.create("/state.new")
    %s
    io.fsync(file)
    io.rename("/state.new", "/state")
    io.fsync_dir("/")
def setup(io):
    save_state(io, json.encode({"results": {}, "restart_count": 0}))
def run(io, rank):
    results = {}
    for step in range(60):
        results["step%%d" %% step] = step * step
        save_state(io, json.encode({"results": results, "restart_count": 0}))
def restart(io):
    state = json.decode(str(io.read_file("/state")))
    state["restart_count"] += 1
    save_state(io, json.encode(state) + "\n")
def check(io):
    if "results" not in json.decode(str(io.read_file("/state"))):
        fail("the state has no results")
`
	for _, write := range []string{
		"io.write(file, 0, data)",
		"io.write(file, len(data) * 0, data[0:len(data) * 1 // 1])",
		"[io.write(file, offset, data[offset:offset + 512]) for offset in range(0, len(data), 512)]",
	} {
		if newFixture(t, fmt.Sprintf(source, write), workload.Options{}).findClasses(false, 4096).usesInterpreter {
			t.Errorf("the lazy evaluator has abandoned a restart with %s", write)
		}
	}
}

// The positions of these encodings have more than 512 values, and so share one list.
func TestLongEncodingsHaveTheLengthOfTheStockInterpreter(t *testing.T) {
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	check.SetEagerLimit(0)
	const prologue = `    names = [name for name in io.list_dir("/dir") if io.holds("/dir/" + name, 0, "1")]
    items = [name + "x" * count for count in range(16) for name in names]
    `
	f := newRestartFixture(t, listedFilesSource)
	// With all names, the first encoding has 1001 bytes. With "b", "ccc" and "d", it has 585.
	for _, test := range []string{
		`len(json.encode(items)) == 1001`, `len(json.encode(items)) == 585`, `len(json.encode(["header", items])) == 1012`,
	} {
		if f.requireAgreement(t, prologue+"store_result(io, 1 if "+test+" else 0)", false) {
			t.Errorf("the lazy evaluator has abandoned %s", test)
		}
	}
}

func TestRestartThatRewritesAnIndexWithManyVersionsStaysLazy(t *testing.T) {
	t.Parallel()
	const source = `
def save_index(io, sizes):
    file = io.create("/index.new")
    io.write(file, 0, json.encode(sizes))
    io.fsync(file)
    io.rename("/index.new", "/index")
    io.fsync_dir("/")
def setup(io):
    save_index(io, {})
def run(io, rank):
    sizes = {}
    for step in range(6):
        sizes.update({"%d-%d" % (step, owner): 688128 for owner in range(64)})
        save_index(io, sizes)
def restart(io):
    sizes = json.decode(str(io.read_file("/index")))
    save_index(io, {name: sizes[name] for name in sizes})
def check(io):
    if len(json.decode(str(io.read_file("/index")))) % 64 != 0:
        fail("the index has a part of a step")
`
	if newFixture(t, source, workload.Options{}).findClasses(false, 4096).usesInterpreter {
		t.Error("the lazy evaluator has abandoned the restart")
	}
}
