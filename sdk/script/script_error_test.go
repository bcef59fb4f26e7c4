package script

import (
	"testing"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/trace"
)

func TestOnlyErrorsThatNoContentAvoidsAreScriptErrors(t *testing.T) {
	const functions = `
def f(x): pass
def parse(text): return json.decode(text)
def get_path(rank): return "/rank." + rank
def join_path(name): return "/" + name
NAMES = [join_path("")]
`
	io := NewCheckModule(func(*starlark.Thread) Checker { return nil })
	for expected, statements := range map[bool][]string{
		true: {
			`b"".startswith(b"")`, `"".zfill(2)`, `io.write(1, 2, 3)`, `b"" + ""`, `"" < b""`, `b"" in ""`, `"" in b""`, `json.decode(b"1")`,
			`json.loads("1")`, `int(b"1")`, `"".split(b"")`, `"".join([b""])`, `"".startswith(b"")`, `len()`, `io.exists()`, `f()`,
			`f(1, 2)`, `f(1, y = 2)`, `"%08x" % 1`, `b"%d" % 1`, `""()`,
			`["/step." + step for step in range(2)]`, `"%d.%d" % 3`, `"%d" % (parse("1"), 2)`, `"%d" % str(parse("1"))`, `get_path(len([]))`,
			`"{} {}".format(parse("1"))`, `count = int(parse("1")); "n" + count`, `range("2")`, `len(1)`, `str(parse("1")) < 2`,
			`None + 1`, `NAMES.append(1)`, `1 // 0`, `len(1 + len(""))`,
		},
		false: {
			`None.get("a")`, `(1).items()`, `None["a"]`, `parse("null") + 1`, `{}["a"]`, `[][0]`, `int("")`, `json.decode("{")`, `1 // int("0")`,
			`len(parse("null"))`, `io.crc32(None)`, `fail("bytes has no .x field or method")`, `fail("got 2 arguments, want 3")`,
			`f(*"a,b".split(","))`, `f(**parse("{}"))`, `len(*[])`, `"a" + parse("1")`, `"%d" % parse("null")`, `str(parse("1")) % 1`,
			`x = "a"; x = parse("1"); x + "b"`, `join_path(parse("1"))`, `fail("step " + 1)`, `"%(a)s" % {}`,
		},
	} {
		for _, statement := range statements {
			source := functions + "def check(io): " + statement
			loaded, err := Load(t.Context(), trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}})
			if err != nil {
				t.Fatal(err)
			}
			_, err = starlark.Call(new(starlark.Thread), loaded.GetFunction(CheckName), starlark.Tuple{io}, nil)
			if err == nil || NewErrorClassifier(loaded).IsScriptError(LocateError(err).Error()) != expected {
				t.Errorf("%s returned %q, expected an error for which IsScriptError is %t", statement, err, expected)
			}
		}
	}
}
