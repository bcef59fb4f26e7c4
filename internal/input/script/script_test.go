package script

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
)

func requireLoadResult(t *testing.T, source, expected string) {
	t.Helper()
	files := map[string][]byte{"main.star": []byte(source), "wide.star": []byte("\xff\xfex\x00=\x001\x00")}
	_, err := Load(t.Context(), trace.Workload{Main: "main.star", Files: files})
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("loading %q returned %v, expected %q", source, err, expected)
	}
}

func TestEndlessLoopStopsAtTheStepLimit(t *testing.T) {
	defer func(limit uint64) { maximumStepCount = limit }(maximumStepCount)
	maximumStepCount = 10_000
	requireLoadResult(t, "while True: pass\n", "main.star:1: Starlark computation cancelled: more than 10000 interpreter steps")
}

func TestUTF16IsNamed(t *testing.T) {
	requireLoadResult(t, "load('wide.star', 'x')\n", "wide.star is encoded as UTF-16")
	for _, source := range []string{"\xfe\xff\x00x", "x\x00=\x001\x00", "\x00x\x00=\x001"} {
		requireLoadResult(t, source, "main.star is encoded as UTF-16")
	}
}

func TestNULByteIsRejected(t *testing.T) {
	requireLoadResult(t, "x = 1\n# comment\x00\ndef check(io): fail()\n", "main.star:2: unexpected NUL byte")
}

func TestMisnamedCheckIsRejected(t *testing.T) {
	for source, expected := range map[string]string{
		"\ndef Check(io): pass\n":                          "main.star:2: Check is never called",
		"def verify(fs): pass\n":                           "verify is never called",
		"def verify(io, rank): pass\n":                     "verify is never called",
		"def check_files(io): io.size('/f')\n":             "check_files is never called",
		"def after_crash(io): io.expect('/f', 0, 'x')\n":   "after_crash is never called",
		"def chek(io):\n    while True: fail('lost')\n":    "chek is never called",
		"def verify(io): pass\ncheck = verify\n":           "",
		"def verify(io): pass\ndef run(io, r): verify(io)": "",
		"def sync_root(io): io.fsync_dir('/')\n":           "",
		"def get_checksum(data): return 0\n":               "",
		"def restart(io): fail('lost')\n":                  "",
	} {
		requireLoadResult(t, source, expected)
	}
}
