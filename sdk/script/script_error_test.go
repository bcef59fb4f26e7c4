package script

import (
	"strings"
	"testing"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestOnlyErrorsThatNoContentAvoidsAreScriptErrors(t *testing.T) {
	const functions = `
def f(x): pass
def parse(text): return json.decode(text)
def get_path(rank): return "/rank." + rank
def join_path(name): return "/" + name
def forward(function, *arguments): return function(*arguments)
def get_step(text): return int(text)
def find_step(text):
    if text: return int(text)
def find_name(text):
    if not text: return
    return str(text)
def get_name(steps): return "n" + steps[-1]
def add_step(steps, text): steps.append(parse(text))
def add_default(steps = []): steps.append(parse("1"))
def get_same(steps): return steps
NAMES = [join_path("")]
OPTIONS = {"step": 1, "name": "a"}
forward(f, 1)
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
			`"n" + get_step("1")`, `NAMES[0] + 1`, `"n" + OPTIONS["step"]`, `"1,2".split(",")[0] + 1`,
			`x = []; x.append(len("")); "n" + x[0]`, `x = {"a": 1}; x["b"] = 2; "n" + x["a"]`, `x = {"a": 1}; [key + 1 for key in x]`,
			`x = [int(name) for name in ["1"]]; len(x); "n" + sorted(x)[-1]`, `x = "1,2".split(","); x += ["3"]; x[1:][0] + 1`,
			`x = []; x.extend(3)`, `parse("[]").extend(3)`, `str(parse("1")).split(1)`, `x = [1]; ",".join(x)`, `sorted(len(""))`,
			`io.exists(3)`, `io.read_file("/" + parse('"a"'), "0")`, `[index for index in len("")]`, `x = []; x.split()`, `(1).items()`,
			`"a b".split().strip()`, `x = [1]; x["a"]`, `len("")[0]`, `"abc"[len("") / 2]`, `"abc"[1:"a"]`, `-str(1)`, `str(1) * str(2)`,
			`x, y = len("")`, `max(len(""))`, `str(1)[0] + 1`, `[line + index for index, line in enumerate("a".split())]`, `int([1])`,
			`get_name([1, 2])`, `x = [1]; get_name(x)`, `x = [1]; y = x; y.append(2); "n" + x[1]`,
		},
		false: {
			`parse("null").get("a")`, `parse("1").items()`, `None["a"]`, `parse("null") + 1`, `{}["a"]`, `[][0]`, `int("")`, `json.decode("{")`, `1 // int("0")`,
			`len(parse("null"))`, `io.crc32(None)`, `fail("bytes has no .x field or method")`, `fail("got 2 arguments, want 3")`,
			`f(*"a,b".split(","))`, `f(**parse("{}"))`, `len(*[])`, `"a" + parse("1")`, `"%d" % parse("null")`, `str(parse("1")) % 1`,
			`x = "a"; x = parse("1"); x + "b"`, `join_path(parse("1"))`, `fail("step " + 1)`, `"%(a)s" % {}`,
			`forward(f, *parse("[]"))`, `find_step("") + 1`, `find_name("") + "a"`, `"n" + OPTIONS[parse('"step"')]`, `"n" + parse("[1]")[0]`,
			`1 // get_step("0")`, `x = [1]; y = x; y[0] = parse("1"); "n" + x[0]`, `x = [1]; x[0] = parse("1"); "n" + x[0]`,
			`x = [1]; forward(x.append, parse("1")); "n" + x[1]`, `x = [1]; x.extend(parse("[1]")); "n" + x[1]`,
			`x = [1]; x[0], y = parse("[1, 2]"); "n" + x[0]`, `x = [1]; [x][0].append(parse("1")); "n" + x[1]`,
			`x = {"a": 1}; x.update(parse('{"a": 1}')); "n" + x["a"]`, `x = [1]; (x or []).append(parse("1")); "n" + x[1]`,
			`x = [0]; x[0] += int("0"); 1 // x[0]`, `x = []; x.extend(parse("3"))`, `x = []; x.pop()`, `"".index("1")`,
			`",".join(parse("[1]"))`, `io.exists(parse("3"))`, `[index for index in parse("1")]`, `"".replace("a", parse("1"))`,
			`x = [1]; x[parse('"a"')]`, `"".split()[len("a")]`, `str(1)[len("a")]`, `x, y = parse("1")`, `x, y = "a".split()`, `max(parse("1"))`,
			`max("".split())`, `int(parse("[]"))`, `int(float("nan"))`, `dict("a".split())`, `{}[str(1)]`,
			`x = [1]; add_step(x, "1"); get_name(x)`, `x = [1]; y = x; add_step(y, "1"); "n" + x[1]`, `get_name(parse("[1]"))`,
			`x = [1]; add_step(text = "1", steps = x); "n" + x[1]`, `x = [1]; add_default(x); "n" + x[1]`,
			`x = [1]; get_same(x).append(parse("1")); "n" + x[1]`, `x = [1]; forward(add_step, x, "1"); "n" + x[1]`,
			`forward(get_name, parse("[1]")); get_name([1])`, `get_name(steps = parse("[1]")); get_name([1])`,
			`x = [1]; y = [x]; add_step(y[0], "1"); "n" + x[1]`, `x = [1]; y = {}; y[0] = x; y[0].append(parse("1")); "n" + x[1]`,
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

func TestTypeErrorOfLocalListElementIsScriptError(t *testing.T) {
	source := []byte(`def check(io): steps = [1, 2]; "step" + steps[0]`)
	loaded := testutil.RequireValue(Load(t.Context(), trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": source}}))(t)
	_, violation := starlark.Call(new(starlark.Thread), loaded.GetFunction(CheckName), starlark.Tuple{starlark.None}, nil)
	if !NewErrorClassifier(loaded).IsScriptError(LocateError(violation).Error()) {
		t.Errorf("IsScriptError is false for %q", violation)
	}
}

// classifyCheckError returns the result of IsScriptError for the error of the check of source, which must have one.
func classifyCheckError(t *testing.T, source string) (isScriptError bool, err error) {
	t.Helper()
	loaded := testutil.RequireValue(Load(t.Context(), trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}}))(t)
	if _, err = starlark.Call(new(starlark.Thread), loaded.GetFunction(CheckName), starlark.Tuple{starlark.None}, nil); err == nil {
		t.Fatalf("the check succeeded, expected an error:\n%s", source)
	}
	return NewErrorClassifier(loaded).IsScriptError(LocateError(err).Error()), err
}

func TestTypeErrorOfNestedListElementIsScriptError(t *testing.T) {
	// No function stores into a parameter: that would leave every element without a sample.
	const functions = `
def parse(text): return json.decode(text)
def forward(function, *arguments): return function(*arguments)
def get_name(prefix, steps): return prefix + steps[-1]
def get_same(steps): return steps
def list_steps(text):
    steps = []
    for word in text.split(): steps.append(int(word))
    return steps
`
	for expected, statements := range map[bool][]string{
		true: {
			`x = [[1, 2]]; "n" + x[0][0]`, `x = [[[1]]]; "n" + x[0][0][0]`, `x = [[1], [2]]; ["n" + row[0] for row in x]`,
			`x = {"a": []}; x["a"].append(1); "n" + x["a"][0]`, `x = [[1]]; y = []; y.append("a"); z = parse("1"); z += 1; "n" + x[0][0]`,
			`get_name("n", steps = [1])`, `x = [1]; get_name(steps = x, prefix = "n")`, `"n" + get_same([1])[0]`, `"n" + list_steps("1 2")[0]`,
		},
		false: {
			`x = [[1]]; x[0][0] = parse("1"); "n" + x[0][0]`, `x = [[1]]; x[0] += parse("[1]"); "n" + x[0][1]`,
			`x = [[1]]; y = x[0]; y += parse("[1]"); "n" + x[0][1]`, `x = [[1]]; (x + [])[0].insert(0, parse("1")); "n" + x[0][0]`,
			`x = [[1]]; list(x).pop().extend(parse("[1]")); "n" + x[0][1]`, `x = [[1]]; forward(x[0].append, parse("1")); "n" + x[0][1]`,
			`x = [[1]]; getattr(x[0], "append")(parse("1")); "n" + x[0][1]`, `x = [[1], parse("[1]")]; "n" + x[1][0]`,
			`x = [[1], [2]]; [row.append(parse("1")) for row in x]; "n" + x[1][1]`, `x = [[1]]; x[0] = parse("[1]"); "n" + x[0][0]`,
			`x = [{"a": 1}]; x[0].update(a = parse("1")); "n" + x[0]["a"]`, `x = [{"a": 1}]; y = x[0]; y |= parse('{"a": 1}'); "n" + x[0]["a"]`,
			`x = [{"a": 1}]; x[0].setdefault("b", parse("1")); "n" + x[0]["b"]`, `x = list_steps("1"); x[0] = parse("1"); "n" + x[0]`,
			`x = [[1]]; x[0].append(*parse("[1]")); "n" + x[0][1]`, `x = [[1]]; [1 for x[0][0] in parse("[1]")]; "n" + x[0][0]`,
			`x = [[1], list(parse("[1]"))]; "n" + x[1][0]`, `x = [1]; get_same(steps = x).append(parse("1")); "n" + x[1]`,
			`get_name(steps = parse("[1]"), prefix = "n"); get_name("n", [1])`, `get_name("n", **{"steps": parse("[1]")}); get_name("n", [1])`,
			`x = [1]; (x or []).append(parse("1")); "n" + x[1]`, `x = [1]; y = {}; y[0] = x; y.get(0).append(parse("1")); "n" + x[1]`,
		},
	} {
		for _, statement := range statements {
			actual, err := classifyCheckError(t, functions+"def check(io): "+statement)
			if actual != expected || !strings.Contains(err.Error(), "string + int") {
				t.Errorf("%s returned %q, expected a type error for which IsScriptError is %t", statement, err, expected)
			}
		}
	}
}

func TestTypeErrorOfMixedContainerElementIsScriptError(t *testing.T) {
	isScriptError, violation := classifyCheckError(t, `def check(io): entry = ["a", 1]; "step" + entry[1]`)
	if isScriptError {
		violation = nil
	}
	testutil.ExpectKnownBug(t, "a type error whose operand came from a container with several element types is a finding", violation)
}
