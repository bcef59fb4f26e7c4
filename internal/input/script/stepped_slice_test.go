package script

import (
	"testing"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/trace"
)

func TestSteppedSlicesEqualThoseOfInterpreter(t *testing.T) {
	for _, source := range []string{`
bounds = [None] + list(range(-21, 22))
operands = ["", b"a", "abcdefghijklmnopqrs", b"abcdefghijklmnop", [1, 2, 3], range(5)]
result = [x[i:j:k][::-1] for x in operands for i in bounds for j in bounds for k in (None, 1, -1, 2, -2, 7, -30)]
`, `result = "abc"[::0]`, `result = (1)[::2]`, `result = b"abc"["a"::-1]`} {
		expected, expectedErr := starlark.ExecFileOptions(&syntax.FileOptions{}, new(starlark.Thread), "test.star", source, nil)
		loaded, err := Load(t.Context(), trace.Workload{Main: "test.star", Files: map[string][]byte{"test.star": []byte(source)}})
		if err != nil || expectedErr != nil {
			if err == nil || expectedErr == nil || err.Error() != LocateError(expectedErr).Error() {
				t.Errorf("the error is %v, expected %v", err, expectedErr)
			}
		} else if loaded.Globals["result"].String() != expected["result"].String() {
			t.Error("the slices differ from those of the interpreter")
		}
	}
}
