package sourcetext

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
)

func TestInsertionsKeepTheBlockStructure(t *testing.T) {
	const original = "def save(fs, files):\r\n\tfor index in [0]:\r\n\t\tfs.write(files[0], 0, 'é') # data\r\n" +
		"def run(io, rank): save(io, [1]); rank = [0][0]"
	const expected = "def save(fs, files):\n\tfor index in [0]:\n\t\tbefore()\n\t\tfs.write(files[0], 0, 'é') # data\n" +
		"\t\tfs.fsync(files[0])\n\tafter()\ndef run(io, rank): first(); save(io, [1]); io.barrier(); rank = [0][0]"
	source := ParseWorkload(trace.Workload{Files: map[string][]byte{"a.star": []byte(original)}})
	callers := trace.EncodeCallers([]trace.Site{{Function: "run", File: "a.star", Line: 4}})
	frames := source.ResolveStack(trace.Site{Function: "save", File: "a.star", Line: 3, Callers: callers}, "write")
	loop, write, call := frames[0].Statements[0], frames[0].Statements[1], frames[1].Statements[0]
	insertions := []Insertion{write.InsertBefore("before()"), call.InsertBefore("first()")}
	for statement, code := range map[Statement]string{
		loop: "after()", write: frames[0].GetReceiver() + ".fsync(" + frames[0].FormatArgument(0) + ")", call: frames[1].GetReceiver() + ".barrier()",
	} {
		insertion, _ := statement.InsertAfter(code)
		insertions = append(insertions, insertion)
	}
	insertions = SortInsertions(insertions)
	if actual := string(source.ApplyInsertions(insertions)["a.star"]); actual != expected {
		t.Errorf("the edited script is:\n%s\nexpected:\n%s", actual, expected)
	}
	var lines []int
	for line := range 7 {
		lines = append(lines, GetOriginalLine(insertions, "a.star", line+1))
	}
	if expected := []int{1, 2, 2, 3, 3, 3, 4}; !slices.Equal(lines, expected) {
		t.Errorf("the original lines are %v, expected %v", lines, expected)
	}
}

func TestConditionSourceIsTheAssignmentThatTheConditionUses(t *testing.T) {
	for variable, expectedLine := range map[string]int{"is_leader": 3, "other": 4} {
		text := "def run(io, rank):\n  for step in [0]:\n    " + variable + " = elect(io)\n    if is_leader:\n      io.mark('a')\n"
		source := ParseWorkload(trace.Workload{Files: map[string][]byte{"a.star": []byte(text)}})
		conditional := source.ResolveStack(trace.Site{Function: "run", File: "a.star", Line: 5}, "mark")[0].Statements[1]
		if line := conditional.FindConditionSource().InsertBefore("pass").Edit.Line; line != expectedLine {
			t.Errorf("with an assignment to %s, the source is at line %d, expected %d", variable, line, expectedLine)
		}
	}
}
