package check

import (
	"testing"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

func TestOnlyAppendingToAVariableIsAnAccumulation(t *testing.T) {
	for source, expected := range map[string]bool{
		"for p in paths: data += read(p)": true, "while more:\n  if p: data = data + read(p)": true,
		"count += 1": false, "data = read(p) + data2": false, "equal = read(p) == data": false,
	} {
		file, err := (&syntax.FileOptions{}).Parse("test.star", source, 0)
		if err != nil {
			t.Fatal(err)
		}
		if actual := hasAccumulation(file.Stmts); actual != expected {
			t.Errorf("hasAccumulation(%q) is %v, expected %v", source, actual, expected)
		}
	}
}

// A search of all frames after each read would make a deep recursion quadratic.
func TestAccumulationIsChargedOnlyInInnerFrames(t *testing.T) {
	const source = "def descend(depth): return descend(depth - 1) if depth else read()\ndef accumulate(): descend(DEPTH)\naccumulate()"
	for depth, expectedLength := range map[int]int64{1: 100, 1000: 0} {
		r := &run{Check: &Check{accumulatingFunctions: map[string]bool{"accumulate": true}}, thread: new(starlark.Thread)}
		read := starlark.NewBuiltin("read", func(*starlark.Thread, *starlark.Builtin, starlark.Tuple, []starlark.Tuple) (starlark.Value, error) {
			r.chargeAccumulation(100)
			return starlark.None, nil
		})
		predeclared := starlark.StringDict{"read": read, "DEPTH": starlark.MakeInt(depth)}
		if _, err := starlark.ExecFileOptions(&syntax.FileOptions{Recursion: true}, r.thread, "test.star", source, predeclared); err != nil {
			t.Fatal(err)
		}
		if r.accumulatedLength != expectedLength {
			t.Errorf("at the depth %d, accumulatedLength is %d, expected %d", depth, r.accumulatedLength, expectedLength)
		}
	}
}
