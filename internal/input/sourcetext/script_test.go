package sourcetext

import (
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
)

const (
	sampleMain = `load("library.star", "read_size")
SIZES = [1]
SIZES.append(2)
def run(io, rank):
    while rank:
        io.write(io.create("/a", stripe_count = 1),
                 0, "x")
def check(io):
    if read_size(io) not in SIZES:
        fail("size")
`
	sampleLibrary = "def read_size(io):\n    return io.size('/a')\ndef unused(): pass\n"
)

func parseSample(replacements ...string) *Script {
	replacer := strings.NewReplacer(replacements...)
	return ParseWorkload(trace.Workload{Main: "main.star", Files: map[string][]byte{
		"main.star": []byte(replacer.Replace(sampleMain)), "library.star": []byte(replacer.Replace(sampleLibrary)),
	}})
}

func TestReachableCodeChangesOnlyWithTheCheck(t *testing.T) {
	original := parseSample().FormatReachableCode("check")
	for _, test := range []struct {
		old, replacement string
		changesCheck     bool
	}{
		{"\n", " # comment\r\n\r\n", false},
		{"load(", "\uFEFFload(", false},
		{`"x"`, `"y"`, false},
		{"unused(): pass", "unused(): return 1", false},
		{"'/a'", `"/a"`, false},
		{"'/a'", "'/b'", true},
		{"append(2)", "append(3)", true},
		{"not in", "in", true},
	} {
		if isChanged := parseSample(test.old, test.replacement).FormatReachableCode("check") != original; isChanged != test.changesCheck {
			t.Errorf("%+v: isChanged = %t", test, isChanged)
		}
	}
	if code := parseSample("def check", "def other").FormatReachableCode("check"); code != "" {
		t.Errorf("a script without a check has the code %q", code)
	}
}

func TestListIdentifiers(t *testing.T) {
	for line, expected := range map[int][]string{5: {"rank"}, 7: {"io", "write", "io", "create"}, 99: nil} {
		if actual := parseSample().ListIdentifiers("main.star", line); !slices.Equal(actual, expected) {
			t.Errorf("line %d: identifiers = %q, expected %q", line, actual, expected)
		}
	}
}
