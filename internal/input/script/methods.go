package script

import (
	"encoding/hex"
	"fmt"
	"maps"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/trace"
)

// maximumPatternLength limits the result of io.pattern.
const maximumPatternLength = 1 << 30

// Data is an argument that may be bytes or a string.
type Data string

// Unpack implements starlark.Unpacker.
func (d *Data) Unpack(value starlark.Value) error {
	switch value := value.(type) {
	case starlark.Bytes:
		*d = Data(value)
	case starlark.String:
		*d = Data(value)
	default:
		return fmt.Errorf("got %s, expected bytes or string", value.Type())
	}
	return nil
}

// Arguments are those of one call of a method of io.
type Arguments struct {
	name       string
	positional starlark.Tuple
	keywords   []starlark.Tuple
}

// Unpack is starlark.UnpackArgs: pairs alternates parameter names and pointers.
func (a Arguments) Unpack(pairs ...any) error {
	return starlark.UnpackArgs(a.name, a.positional, a.keywords, pairs...)
}

// NewMethods returns a builtin for each function. getReceiver supplies the first argument.
func NewMethods[T any](functions map[string]Method[T], getReceiver func(*starlark.Thread) T) starlark.StringDict {
	methods := starlark.StringDict{}
	for name, function := range functions {
		call := func(thread *starlark.Thread, _ *starlark.Builtin, positional starlark.Tuple,
			keywords []starlark.Tuple) (starlark.Value, error) {
			return function(getReceiver(thread), Arguments{name: name, positional: positional, keywords: keywords})
		}
		methods[name] = starlark.NewBuiltin(name, call)
	}
	return methods
}

// Method implements one method of io on a receiver of type T.
type Method[T any] = func(T, Arguments) (starlark.Value, error)

// Reader implements the methods that setup, run and check share. The results are Starlark values, so
// that an evaluator may return lazy ones.
type Reader interface {
	HasPath(path string) (starlark.Value, error)
	GetSize(path string) (starlark.Value, error)
	ListDirectory(path string) (starlark.Value, error)
	// ReadFile reads to the end of the file if length is negative.
	ReadFile(path string, offset, length int64) (starlark.Value, error)
	GetPattern(label string, length int) starlark.Bytes
}

// NewReadMethods returns the methods exists, size, list_dir, read_file, pattern and the checksums.
func NewReadMethods(getReader func(*starlark.Thread) Reader) starlark.StringDict {
	methods := map[string]Method[Reader]{
		"exists":    bindPathMethod(Reader.HasPath),
		"size":      bindPathMethod(Reader.GetSize),
		"list_dir":  bindPathMethod(Reader.ListDirectory),
		"read_file": callReadFile,
		"pattern":   callPattern,
	}
	all := NewMethods(methods, getReader)
	maps.Copy(all, NewChecksumMethods(nil))
	return all
}

func bindPathMethod(method func(Reader, string) (starlark.Value, error)) Method[Reader] {
	return func(reader Reader, arguments Arguments) (starlark.Value, error) {
		var path string
		if err := arguments.Unpack("path", &path); err != nil {
			return nil, err
		}
		return method(reader, path)
	}
}

func callReadFile(reader Reader, arguments Arguments) (starlark.Value, error) {
	var path string
	offset, length := int64(0), int64(-1)
	if err := arguments.Unpack("path", &path, "offset?", &offset, "length?", &length); err != nil {
		return nil, err
	}
	return reader.ReadFile(path, offset, length)
}

func callPattern(reader Reader, arguments Arguments) (starlark.Value, error) {
	var label Data
	var length int
	if err := arguments.Unpack("label", &label, "length", &length); err != nil {
		return nil, err
	}
	if length < 0 || length > maximumPatternLength {
		return nil, fmt.Errorf("pattern: length is %d, expected 0 to %d", length, maximumPatternLength)
	}
	return reader.GetPattern(string(label), length), nil
}

// NewChecksumMethods returns the checksum methods. They append their results to computed, unless that is nil.
func NewChecksumMethods(computed *[]trace.Checksum) starlark.StringDict {
	methods := map[string]Method[struct{}]{}
	for algorithm := range checksum.AlgorithmCount {
		methods[algorithm.String()] = func(_ struct{}, arguments Arguments) (starlark.Value, error) {
			var data Data
			if err := arguments.Unpack("data", &data); err != nil {
				return nil, err
			}
			sum := algorithm.ComputeSum(string(data))
			if computed != nil {
				*computed = append(*computed, algorithm.DescribeSum(sum, len(data)))
			}
			return ConvertSum(algorithm, sum), nil
		}
	}
	return NewMethods(methods, func(*starlark.Thread) struct{} { return struct{}{} })
}

// ConvertSum returns sum as a script sees it: an integer for a CRC, and 64 hexadecimal digits for SHA-256.
func ConvertSum(algorithm checksum.Algorithm, sum checksum.Sum) starlark.Value {
	if algorithm == checksum.SHA256 {
		return starlark.String(hex.EncodeToString([]byte(sum)))
	}
	return starlark.MakeUint64(uint64(sum.GetCRC()))
}

// Checker implements the argument io of check.
type Checker interface {
	Reader
	HoldsData(path string, offset int64, expected string) (starlark.Value, error)
	ExpectData(path string, offset int64, expected string)
	HasReached(label string) starlark.Value
	SpawnForEachItem(items starlark.Iterable, function *starlark.Function) error
	SpawnForEachName(path string, function *starlark.Function) error
}

// NewCheckModule returns the argument io of check. getChecker runs once per call of a method.
func NewCheckModule(getChecker func(*starlark.Thread) Checker) *starlarkstruct.Module {
	members := NewReadMethods(func(thread *starlark.Thread) Reader { return getChecker(thread) })
	maps.Copy(members, NewMethods(map[string]Method[Checker]{
		"holds": bindComparison(Checker.HoldsData),
		"expect": bindComparison(func(checker Checker, path string, offset int64, expected string) (starlark.Value, error) {
			checker.ExpectData(path, offset, expected)
			return starlark.None, nil
		}),
		"reached":       callReached,
		"for_each":      callForEach,
		"for_each_name": callForEachName,
	}, getChecker))
	return &starlarkstruct.Module{Name: "io", Members: members}
}

func bindComparison(method func(Checker, string, int64, string) (starlark.Value, error)) Method[Checker] {
	return func(checker Checker, arguments Arguments) (starlark.Value, error) {
		var path string
		var offset int64
		var data Data
		if err := arguments.Unpack("path", &path, "offset", &offset, "data", &data); err != nil {
			return nil, err
		}
		return method(checker, path, offset, string(data))
	}
}

func callReached(checker Checker, arguments Arguments) (starlark.Value, error) {
	var label string
	if err := arguments.Unpack("label", &label); err != nil {
		return nil, err
	}
	return checker.HasReached(label), nil
}

func callForEach(checker Checker, arguments Arguments) (starlark.Value, error) {
	var items starlark.Iterable
	var function *starlark.Function
	if err := arguments.Unpack("items", &items, "function", &function); err != nil {
		return nil, err
	}
	return starlark.None, checker.SpawnForEachItem(items, function)
}

func callForEachName(checker Checker, arguments Arguments) (starlark.Value, error) {
	var path string
	var function *starlark.Function
	if err := arguments.Unpack("path", &path, "function", &function); err != nil {
		return nil, err
	}
	return starlark.None, checker.SpawnForEachName(path, function)
}

// NewStringList returns a list of the given strings.
func NewStringList(elements []string) *starlark.List {
	values := make([]starlark.Value, len(elements))
	for index, element := range elements {
		values[index] = starlark.String(element)
	}
	return starlark.NewList(values)
}
