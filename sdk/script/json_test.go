package script

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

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
		if expected := fmt.Sprint(libraryEncode.CallInternal(nil, arguments, nil)); actual != expected {
			t.Fatalf("json.encode%v is %s, expected %s", arguments, actual, expected)
		}
	}
}
