package check

import (
	"testing"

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
