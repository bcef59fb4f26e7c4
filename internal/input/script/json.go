package script

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	starlarkjson "go.starlark.net/lib/json"
	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"
)

// maximumPlainDepth leaves deeper values to the library, which detects cycles.
const maximumPlainDepth = 16

// maximumJSONDepth is the nesting up to which json.Valid accepts a text.
const maximumJSONDepth = 10_000

// JSONEncode is json.encode. It copies strings that need no escapes instead of quoting each rune.
var JSONEncode = limitFormatting(starlark.NewBuiltin("json.encode",
	func(thread *starlark.Thread, _ *starlark.Builtin, positional starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
		var pieces jsonPieces
		if len(positional) == 1 && len(keywords) == 0 && pieces.appendValue(positional[0], maximumPlainDepth) {
			return starlark.String(strings.Join(pieces, "")), nil
		}
		return encodeWithLibrary(thread, positional, keywords)
	}))

// jsonEncodeIndent is json.encode_indent, which the library defines as json.indent of json.encode.
var jsonEncodeIndent = starlark.NewBuiltin("json.encode_indent",
	func(thread *starlark.Thread, builtin *starlark.Builtin, positional starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
		if err := starlark.UnpackPositionalArgs(builtin.Name(), positional, nil, 1, new(starlark.Value)); err != nil {
			return nil, err
		}
		encoded, err := JSONEncode.CallInternal(thread, positional, nil)
		if err != nil {
			return nil, err
		}
		return libraryIndent.CallInternal(thread, starlark.Tuple{encoded}, keywords)
	})

var (
	libraryIndent = starlarkjson.Module.Members["indent"].(*starlark.Builtin)
	libraryEncode = starlarkjson.Module.Members["encode"].(*starlark.Builtin)
	libraryDecode = starlarkjson.Module.Members["decode"].(*starlark.Builtin)
	// escapeReplacer removes the library's escape of DEL, which RFC 8259 does not define.
	escapeReplacer = strings.NewReplacer(`\\`, `\\`, `\x7f`, "\x7f")
)

func encodeWithLibrary(thread *starlark.Thread, positional starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
	encoded, err := libraryEncode.CallInternal(thread, positional, keywords)
	if text, _ := encoded.(starlark.String); strings.Contains(string(text), `\x7f`) {
		return starlark.String(escapeReplacer.Replace(string(text))), nil
	}
	return encoded, err
}

// JSONDecode is json.decode. It accepts only the texts of RFC 8259. The library also accepts control characters in an
// ASCII string, and numbers such as "1." and "-.5". Like str, it replaces each byte that is not UTF-8.
var JSONDecode = starlark.NewBuiltin("json.decode", decodeJSON)

func decodeJSON(
	thread *starlark.Thread, builtin *starlark.Builtin, positional starlark.Tuple, keywords []starlark.Tuple,
) (starlark.Value, error) {
	var text string
	var fallback starlark.Value
	if err := starlark.UnpackArgs(builtin.Name(), positional, keywords, "x", &text, "default?", &fallback); err != nil {
		return nil, err
	}
	var decoded starlark.Value
	var err error
	// The library recurses without a limit, so it describes only an invalid text that cannot be deep.
	isValid := json.Valid([]byte(text))
	if isValid || len(positional) == 0 || strings.Count(text, "[")+strings.Count(text, "{") <= maximumJSONDepth {
		decoded, err = libraryDecode.CallInternal(thread, positional, keywords)
	}
	switch {
	case len(positional) == 0, err == nil && isValid:
		return decoded, err
	case fallback != nil:
		return fallback, nil
	}
	return nil, invalidJSONError{cmp.Or(err, errors.New("json.decode: the input is not valid JSON"))}
}

// invalidJSONError is a verdict on data, like a call of fail.
type invalidJSONError struct{ error }

// JSONModule is the predeclared module json.
var JSONModule = func() *starlarkstruct.Module {
	members := maps.Clone(starlarkjson.Module.Members)
	members["encode"], members["encode_indent"], members["decode"] = JSONEncode, jsonEncodeIndent, JSONDecode
	return &starlarkstruct.Module{Name: starlarkjson.Module.Name, Members: members}
}()

// jsonPieces is a JSON text before its concatenation.
type jsonPieces []string

// appendValue returns false if value is deeper than remainingDepth, or has no encoding.
func (p *jsonPieces) appendValue(value starlark.Value, remainingDepth int) bool {
	switch value := value.(type) {
	case starlark.String:
		if isPlainText(string(value)) {
			*p = append(*p, `"`, string(value), `"`)
			return true
		}
	case starlark.Int:
		*p = append(*p, value.String())
		return true
	case *starlark.List:
		return p.appendArray(value, remainingDepth)
	case starlark.Tuple:
		return p.appendArray(value, remainingDepth)
	case *starlark.Dict:
		return p.appendObject(value.Items(), remainingDepth)
	}
	encoded, err := encodeWithLibrary(nil, starlark.Tuple{value}, nil)
	if err == nil {
		*p = append(*p, string(encoded.(starlark.String)))
	}
	return err == nil
}

func (p *jsonPieces) appendArray(array starlark.Indexable, remainingDepth int) bool {
	*p = append(*p, "[")
	for index := range array.Len() {
		if index > 0 {
			*p = append(*p, ",")
		}
		if remainingDepth == 0 || !p.appendValue(array.Index(index), remainingDepth-1) {
			return false
		}
	}
	*p = append(*p, "]")
	return true
}

func (p *jsonPieces) appendObject(items []starlark.Tuple, remainingDepth int) bool {
	hasOtherKey := func(item starlark.Tuple) bool { _, isString := item[0].(starlark.String); return !isString }
	if remainingDepth == 0 || slices.ContainsFunc(items, hasOtherKey) {
		return false
	}
	slices.SortFunc(items, func(a, b starlark.Tuple) int {
		return strings.Compare(string(a[0].(starlark.String)), string(b[0].(starlark.String)))
	})
	*p = append(*p, "{")
	for index, item := range items {
		if index > 0 {
			*p = append(*p, ",")
		}
		p.appendValue(item[0], 0) // Every string has an encoding.
		if *p = append(*p, ":"); !p.appendValue(item[1], remainingDepth-1) {
			return false
		}
	}
	*p = append(*p, "}")
	return true
}

// needsEscape is 1 for each byte that the library does not always copy.
var needsEscape = func() (table [256]byte) {
	for value := range table {
		if value < ' ' || value > '~' || strings.IndexByte(`"\`, byte(value)) >= 0 {
			table[value] = 1
		}
	}
	return table
}()

func isPlainText(text string) bool {
	var flags byte
	for table := &needsEscape; len(text) >= 8; text = text[8:] {
		flags |= table[text[0]] | table[text[1]] | table[text[2]] | table[text[3]] |
			table[text[4]] | table[text[5]] | table[text[6]] | table[text[7]]
	}
	for index := range len(text) {
		flags |= needsEscape[text[index]]
	}
	return flags == 0
}
