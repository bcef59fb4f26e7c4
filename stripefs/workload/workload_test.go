package workload

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
)

func recordFiles(ctx context.Context, files map[string]string, seed uint64) (*trace.Trace, error) {
	source := trace.Workload{Main: "main.star", Files: map[string][]byte{}}
	for name, content := range files {
		source.Files[name] = []byte(content)
	}
	script, err := LoadScript(ctx, source)
	if err != nil {
		return nil, err
	}
	return Record(ctx, script, Options{Seed: seed})
}

func recordSource(t *testing.T, source string, seed uint64) *trace.Trace {
	t.Helper()
	recorded, err := recordFiles(t.Context(), map[string]string{"main.star": source}, seed)
	if err != nil {
		t.Fatal(err)
	}
	return recorded
}

const partsScript = `ranks = 4
def setup(io):
    io.mkdir("/résumé 1")
def save(io, path):
    file = io.create(path)
    io.write(file, 0, io.pattern(path, 100000))
    io.fsync(file)
def run(io, rank):
    save(io, "/résumé 1/%d" % rank)
    io.checkpoint("/steps", 1, "data")
`

func TestSeedFixesTheSchedule(t *testing.T) {
	first := recordSource(t, partsScript, 1)
	if !reflect.DeepEqual(first, recordSource(t, partsScript, 1)) {
		t.Error("one seed gave two traces")
	}
	if reflect.DeepEqual(first.Events, recordSource(t, partsScript, 2).Events) {
		t.Error("two seeds gave one schedule")
	}
}

func TestByteOrderMarkAndCRLFChangeNothing(t *testing.T) {
	source := partsScript + "    io.mark('''two\nlines''')\n"
	expected, actual := recordSource(t, source, 0), recordSource(t, "\uFEFF"+strings.ReplaceAll(source, "\n", "\r\n"), 0)
	if actual.Workload = expected.Workload; !reflect.DeepEqual(actual, expected) {
		t.Error("the traces differ")
	}
}

func TestCallsAndDiskCallsHaveSites(t *testing.T) {
	recorded := recordSource(t, partsScript, 0)
	for _, call := range recorded.Calls {
		site := recorded.Sites[call.Site]
		if call.Parent != trace.None && (site.File != "checkpoint/save.go" || !strings.HasPrefix(site.Function, "checkpoint.saver.")) {
			t.Errorf("the library's %s has the site %v", call.Name, site)
		}
		if expected := (trace.Site{Function: "save", File: "main.star", Line: 6, Callers: "run\x00main.star\x009\x00"}); call.Parent == trace.None && call.Name == "write" && site != expected {
			t.Errorf("write has the site %v, expected %v", site, expected)
		}
	}
	for _, event := range recorded.Events {
		if event.Op != trace.Write {
			continue
		}
		site := recorded.Sites[event.Site]
		if site.File != "stripefs/storage.go" || site.Function != "stripefs.storageServer.writeChunk" || recorded.Calls[event.Call].Name != "write" {
			t.Errorf("a disk write has the site %v and the call %s", site, recorded.Calls[event.Call].Name)
		}
	}
}

func TestReadMethods(t *testing.T) {
	recordSource(t, `
def expect(actual, expected):
    if actual != expected:
        fail("%r, expected %r" % (actual, expected))
def run(io, rank):
    io.mkdir("/d")
    file = io.create("/d/b", stripe_count = 1, stripe_size = 4096)
    io.create("/d//a")
    io.write(handle = file, offset = 2, data = "123456789")
    expect([io.exists(path) for path in ["/", "/d/b", "/d/c", "/x/y", "/d/b/z"]], [True, True, False, False, False])
    expect(io.size("/d/b"), 11)
    expect(io.list_dir("/d"), ["a", "b"])
    expect(io.read_file("/d/b"), b"\x00\x00123456789")
    expect(io.read_file("/d/b", offset = 9, length = 5), b"89")
    expect(io.read(file, 20, 5), b"")
    expect(io.crc32(io.read(file, 2, 9)), 0xcbf43926)
    expect(io.pattern("p", 100)[:7], io.pattern("p", 7))
    expect(json.decode(json.encode(sorted(set([math.floor(2.5)])))), [2])
    io.create("/d/b")
    expect(io.size("/d/b"), 0)
`, 0)
}

func TestErrorsNameFileAndLine(t *testing.T) {
	const run = "def run(io, rank):\n    "
	for _, test := range []struct{ source, expected string }{
		{"def run(io, rank:\n", "main.star:1:"},
		{"x = undefined\n", "main.star:1:5: undefined"},
		{"\nx = 1 // 0\n", "main.star:2: floored division by zero"},
		{"", "main.star: run is not defined"},
		{"run = 1\n", "main.star: run is of type int"},
		{"\ndef run(io):\n    pass\n", "main.star:2: run has 1 parameters"},
		{"ranks = 2049\n", "main.star: ranks is 2049"},
		{"ranks = 'two'\n", `main.star: ranks is "two"`},
		{"load('missing.star', 'x')\n", "main.star:1: cannot load missing.star"},
		{"load('../library.star', 'x')\n", "outside the script's directory"},
		{"load('main.star', 'x')\n", "main.star loads itself"},
		{"load('library.star', 'remove')\n" + run + "remove(io)\n", "library.star:2: unlink /file: no such file"},
		{"def setup(io):\n    io.rmdir('/')\n", "main.star:2: rmdir /: device or resource busy"},
		{run + "io.mkdir('relative')\n", "main.star:2: mkdir relative: path is not absolute"},
		{run + "io.mkdir('/' + 'x' * 256)\n", "file name too long"},
		{run + "io.create('/f', stripe_count = 11)\n", "main.star:2: create /f: stripe_count is 11"},
		{run + "io.create('/f', stripe_size = 5000)\n", "main.star:2: create /f: stripe_size is 5000"},
		{run + "io.write(io.create('/f'), -1, 'x')\n", "main.star:2: write /f: invalid argument"},
		{run + "io.write(io.create('/f'), 1 << 50, 'x')\n", "main.star:2: write /f: file too large"},
		{run + "io.write(io.create('/f'), 0, 5)\n", "expected bytes or string"},
		{run + "io.write('/f', 0, 'x')\n", "main.star:2: write: for parameter"},
		{run + "f = io.create('/f'); io.close(f); io.fsync(f)\n", "main.star:2: fsync /f: file is closed"},
		{run + "f = io.create('/f'); io.unlink('/f'); io.write(f, 0, 'x')\n", "main.star:2: write /f: file has been removed"},
		{run + "io.pattern('x', -1)\n", "main.star:2: pattern: length is -1"},
		{run + "io.expect('/f', 0, 'x')\n", "main.star:2: "},
		{run + "run(io, rank)\n", "stack overflow"},
		{"ranks = 2\n" + run + "if rank: fail('stop')\n    io.barrier()\n", "main.star:3: fail: stop (rank 1)"},
		{"ranks = 2\n" + run + "if rank: io.barrier()\n", "main.star:3: deadlock: rank 1 waits in barrier, but rank 0 has returned"},
		{"ranks = 2\n" + run + "io.barrier() if rank else io.checkpoint('/c', 1, '')\n", "does not match another rank's call: main.star:3"},
	} {
		files := map[string]string{"main.star": test.source, "library.star": "def remove(io):\n    io.unlink('/file')\n"}
		if _, err := recordFiles(t.Context(), files, 0); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q returned %v, expected %q", test.source, err, test.expected)
		}
	}
}

func TestPollingLoopStopsAtTheCallLimit(t *testing.T) {
	defer func(limit int64) { maximumCallCount = limit }(maximumCallCount)
	maximumCallCount = 100
	const expected = "main.star:3: io.exists exceeds the limit of 100 io calls"
	for _, test := range []struct {
		loop          string
		isWithinLimit bool
	}{
		{"while not io.exists('/x'): pass", false},
		{"while rank and not io.exists('/x'): pass", false},
		{"for _ in range(51): io.exists('/x')", false},
		{"for _ in range(50): io.exists('/x')", true},
	} {
		_, err := recordFiles(t.Context(), map[string]string{"main.star": "ranks = 2\ndef run(io, rank):\n    " + test.loop + "\n    return\n"}, 0)
		if test.isWithinLimit && err != nil {
			t.Errorf("%q returned %v, expected no error", test.loop, err)
		}
		if !test.isWithinLimit && (err == nil || !strings.HasPrefix(err.Error(), expected)) {
			t.Errorf("%q returned %v, expected %q", test.loop, err, expected)
		}
	}
}

func TestReadScriptCollectsLoadedFiles(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"my étude.star":       "load('library/outer.star', 'count')\nranks = count\n",
		"library/outer.star":  "load('inner.star', 'one')\ncount = one + 1\n",
		"library/inner.star":  "one = 1\n",
		"library/unused.star": "",
	} {
		name = filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, []byte(content), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	script, err := ReadScript(t.Context(), filepath.Join(directory, "my étude.star"))
	if err != nil {
		t.Fatal(err)
	}
	if names := slices.Sorted(maps.Keys(script.Source.Files)); !slices.Equal(names, []string{"library/inner.star", "library/outer.star", "my étude.star"}) {
		t.Errorf("the source holds %q", names)
	}
	if reloaded, err := LoadScript(t.Context(), script.Source); err != nil || reloaded.RankCount != 2 {
		t.Errorf("reloading returned %v, %v, expected 2 ranks", reloaded, err)
	}
}

func TestCheckpointOfManyRanksStoresEachSize(t *testing.T) {
	const source = `ranks = 300
def run(io, rank):
    io.checkpoint("/steps", 1, "x" * rank)
    if rank == 0 and json.decode(str(io.read_file("/steps/manifest.checkpoint")))["steps"][0]["sizes"] != list(range(ranks)):
        fail("the manifest has other sizes")
`
	if recorded := recordSource(t, source, 1); len(recorded.Processes) != len(recorded.Servers)+300 {
		t.Errorf("the trace has %d processes, expected %d servers and 300 ranks", len(recorded.Processes), len(recorded.Servers))
	}
}
