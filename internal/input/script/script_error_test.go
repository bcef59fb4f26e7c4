package script

import (
	"io/fs"
	"testing"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// emptyChecker is a file system without files.
type emptyChecker struct{ Checker }

func (emptyChecker) GetSize(path string) (starlark.Value, error) {
	return nil, &fs.PathError{Op: "size", Path: path, Err: fs.ErrNotExist}
}

func TestInterpreterErrorsExcludeFailAndFileSystemErrors(t *testing.T) {
	io := NewCheckModule(func(*starlark.Thread) Checker { return emptyChecker{} })
	for expected, statements := range map[bool][]string{
		true: {
			`entry = ["a", 1]; "step" + entry[1]`, `{}["a"]`, `int("")`, `io.size()`, `io.size(3)`,
			`io.write(1, 2, 3)`, `json.decode(b"1")`, `fail("step " + 1)`,
			`b"".startswith(b"")`, `"".zfill(2)`, `b"" + ""`, `"" < b""`, `json.loads("1")`, `"".join([b""])`, `len()`, `"%08x" % 1`,
			`""()`, `"%d.%d" % 3`, `range("2")`, `None + 1`, `1 // 0`, `x = []; x.extend(3)`, `x = [1]; x["a"]`, `x, y = len("")`,
			`steps = [1, 2]; "step" + steps[0]`, `x = [[1, 2]]; "n" + x[0][0]`, `x = {"a": []}; x["a"].append(1); "n" + x["a"][0]`,
		},
		false: {
			`json.decode("{")`, `fail()`, `fail("unknown binary op: string + int")`, `io.size("/missing")`, `sorted([1], key = fail)`,
		},
	} {
		for _, statement := range statements {
			files := map[string][]byte{"a.star": []byte("def check(io): " + statement)}
			loaded := testutil.RequireValue(Load(t.Context(), trace.Workload{Main: "a.star", Files: files}))(t)
			_, err := starlark.Call(new(starlark.Thread), loaded.GetFunction(CheckName), starlark.Tuple{io}, nil)
			if err == nil || IsInterpreterError(LocateError(err)) != expected {
				t.Errorf("%s returned %q, expected an error for which IsInterpreterError is %t", statement, err, expected)
			}
		}
	}
}
