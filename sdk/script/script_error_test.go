package script

import (
	"testing"

	starlarkjson "go.starlark.net/lib/json"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

func TestOnlyErrorsThatNoContentAvoidsAreScriptErrors(t *testing.T) {
	environment := starlark.StringDict{"json": starlarkjson.Module, "io": NewCheckModule(func(*starlark.Thread) Checker { return nil })}
	for expected, statements := range map[bool][]string{
		true: {
			`b"".startswith(b"")`, `"".zfill(2)`, `io.write(1, 2, 3)`, `b"" + ""`, `"" < b""`, `b"" in ""`, `"" in b""`, `json.decode(b"1")`,
			`json.loads("1")`, `int(b"1")`, `"".split(b"")`, `"".join([b""])`, `"".startswith(b"")`, `len()`, `io.exists()`, `f()`,
			`f(1, 2)`, `f(1, y = 2)`, `"%08x" % 1`, `b"%d" % 1`, `""()`,
		},
		false: {
			`None.get("a")`, `(1).items()`, `None["a"]`, `None + 1`, `{}["a"]`, `[][0]`, `int("")`, `json.decode("{")`, `1 // 0`,
			`len(None)`, `io.crc32(None)`, `fail("bytes has no .x field or method")`, `fail("got 2 arguments, want 3")`,
		},
	} {
		for _, statement := range statements {
			source := "def f(x): pass\n" + statement
			_, err := starlark.ExecFileOptions(&syntax.FileOptions{}, new(starlark.Thread), "a.star", source, environment)
			if err == nil || IsScriptError(LocateError(err).Error()) != expected {
				t.Errorf("%s returned %q, expected an error for which IsScriptError is %t", statement, err, expected)
			}
		}
	}
}
