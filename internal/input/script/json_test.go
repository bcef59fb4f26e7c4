package script

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"go.starlark.net/syntax"

	"go.starlark.net/starlark"
)

func generateJSONValue(random *rand.Rand, depth int) starlark.Value {
	text := []byte("a <plain> & text")[:random.IntN(17)]
	if len(text) > 0 && random.IntN(2) == 0 {
		text[random.IntN(len(text))] = byte(random.IntN(256))
	}
	list, dict := starlark.NewList(nil), starlark.NewDict(0)
	for range random.IntN(4) * min(depth, 1) {
		_ = list.Append(generateJSONValue(random, depth-1))
		_ = dict.SetKey(generateJSONValue(random, 0), generateJSONValue(random, depth-1)) // An unhashable key is left out.
	}
	if random.IntN(50) == 0 {
		_ = list.Append(list)
		return []starlark.Value{list, starlark.Bytes(text), starlark.Float(math.NaN())}[random.IntN(3)]
	}
	values := []starlark.Value{
		list, dict, dict, starlark.Tuple{list}, starlark.None, starlark.True, starlark.Float(0.5), starlark.MakeInt(-7).Lsh(70),
	}
	if index := random.IntN(2 * len(values)); index < len(values) {
		return values[index]
	}
	return starlark.String(text)
}

func TestJSONEncodeAgreesWithTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		arguments := starlark.Tuple{generateJSONValue(random, 2)}
		actual := fmt.Sprint(JSONEncode.CallInternal(nil, arguments, nil))
		if expected := fmt.Sprint(encodeWithLibrary(nil, arguments, nil)); actual != expected {
			t.Fatalf("json.encode%v is %s, expected %s", arguments, actual, expected)
		}
	}
}

func TestJSONDecodeAcceptsExactlyTheGrammar(t *testing.T) {
	tokens := []string{`"`, `"`, "a", "\x00", "\n", "\x7f", "\xc3", "é", `\`, "[", "]", "{", "}", ":", ",", "0", "1", "-", ".", "e"}
	random := rand.New(rand.NewPCG(3, 4))
	for range 200000 {
		text := ""
		for range 1 + random.IntN(5) {
			text += tokens[random.IntN(len(tokens))]
		}
		isValid := json.Valid([]byte(text))
		if _, err := JSONDecode.CallInternal(nil, starlark.Tuple{starlark.String(text)}, nil); (err == nil) != isValid {
			t.Fatalf("json.decode(%q) returned the error %v, but isValid is %t", text, err, isValid)
		}
		decoded, err := JSONDecode.CallInternal(nil, starlark.Tuple{starlark.String(text), starlark.None}, nil)
		if err != nil || (decoded != starlark.None) != isValid {
			t.Fatalf("json.decode(%q, None) is %v, %v, but isValid is %t", text, decoded, err, isValid)
		}
	}
}

func TestJSONEncodeReturnsValidJSON(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 20000 {
		value := generateJSONValue(random, 2)
		encoded, err := JSONEncode.CallInternal(nil, starlark.Tuple{value}, nil)
		if err == nil && !json.Valid([]byte(encoded.(starlark.String))) {
			t.Fatalf("json.encode(%v) is %v, which is not valid JSON", value, encoded)
		}
	}
}

func TestParsersRejectLostBytes(t *testing.T) {
	predeclared := starlark.StringDict{"json": JSONModule}
	for _, parser := range []string{"int(%q)", "int(%q, 16)", "int(%q, 0)", "float(%q)", "json.decode(%q)", "json.indent(%q)"} {
		for _, text := range []string{"", "-", "\x00", "1\x00", "\x001", "1\x002", "1\xff", "\"\x00\""} {
			expression := fmt.Sprintf(strings.Replace(parser, "%q", "str(b%q)", 1), text)
			_, err := starlark.EvalOptions(new(syntax.FileOptions), new(starlark.Thread), "a.star", expression, predeclared)
			if _, isEvalError := errors.AsType[*starlark.EvalError](err); !isEvalError {
				t.Errorf("%s returned the error %v, expected one of the parser", expression, err)
			}
		}
	}
}
