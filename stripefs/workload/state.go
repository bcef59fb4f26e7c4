package workload

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"
	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/sdk/record"
)

// longTextLength is the length from which a stateEncoder remembers the hash of a string.
const longTextLength = 4096

// stateEncoder encodes values so that equal encodings imply equal behavior, also in another execution or rank.
type stateEncoder struct {
	data []byte
	// references numbers the mutable values so far, because aliases are part of the state.
	references map[starlark.Value]int
	// isIncomplete is whether a value of an unknown type was left out.
	isIncomplete bool
	// isAtBarrier adds what the client has cached in each handle.
	isAtBarrier bool
	textHashes  map[textAddress]xxh3.Uint128
	// tupleHashes is valid for one state, like references.
	tupleHashes map[tupleAddress]xxh3.Uint128
}

type tupleAddress struct {
	start  *starlark.Value
	length int
}

type textAddress struct {
	start  *byte
	length int
}

// encodeState returns what appendState has appended, or nil if that is incomplete.
func (e *stateEncoder) encodeState(appendState func()) []byte {
	if e.references == nil {
		e.references, e.textHashes = map[starlark.Value]int{}, map[textAddress]xxh3.Uint128{}
		e.tupleHashes = map[tupleAddress]xxh3.Uint128{}
	}
	clear(e.references)
	clear(e.tupleHashes)
	e.data, e.isIncomplete = []byte{0}, false
	if appendState(); e.isIncomplete {
		return nil
	}
	return e.data
}

func (e *stateEncoder) encodeFrame(frame starlark.DebugFrame, live liveSet) []byte {
	return e.encodeState(func() { e.appendFrame(frame, live) })
}

// findLocal returns the value of a local or free variable, or nil.
func findLocal(frame starlark.DebugFrame, name string) starlark.Value {
	function := frame.Callable().(*starlark.Function)
	for index := range function.NumFreeVars() {
		if binding, value := function.FreeVar(index); binding.Name == name {
			return value
		}
	}
	for index := range frame.NumLocals() { // Those of comprehensions come last.
		binding, value := frame.Local(index)
		if binding.Name != name {
			continue
		}
		if value != nil && value.Type() == "cell" { // The interpreter exports no accessor for its only field.
			return *(*starlark.Value)(reflect.ValueOf(value).UnsafePointer())
		}
		return value
	}
	return nil
}

func (e *stateEncoder) appendFrame(frame starlark.DebugFrame, live liveSet) {
	for _, name := range slices.Sorted(maps.Keys(live)) {
		switch variable, isType := strings.CutPrefix(name, typePrefix); {
		case live[name] == noUse:
		case isType:
			e.appendType(findLocal(frame, variable))
		default:
			e.appendValue(findLocal(frame, name))
		}
	}
}

// appendType appends all of value that can make an expression raise an error for which isFormatting holds.
func (e *stateEncoder) appendType(value starlark.Value) {
	switch value := value.(type) {
	case starlark.Bool, starlark.Int, starlark.String, starlark.Bytes, *starlark.List, *starlark.Set, handle:
		e.data = append(e.data, value.Type()...)
	case starlark.Float:
		e.data = fmt.Append(e.data, value.Type(), math.IsInf(float64(value), 0) || math.IsNaN(float64(value)))
	default:
		e.appendValue(value)
	}
}

func (e *stateEncoder) appendText(text string) {
	address := textAddress{unsafe.StringData(text), len(text)}
	hash, isKnown := e.textHashes[address]
	if !isKnown {
		if hash = pattern.HashString(text); len(text) >= longTextLength {
			e.textHashes[address] = hash
		}
	}
	encoded := hash.Bytes()
	e.data = append(e.data, encoded[:]...)
}

// appendReference reports whether value has been encoded before.
func (e *stateEncoder) appendReference(value starlark.Value) bool {
	number, isKnown := e.references[value]
	if isKnown {
		e.data = fmt.Append(e.data, "#", number)
	} else {
		e.references[value] = len(e.references)
	}
	return isKnown
}

func (e *stateEncoder) appendValue(value starlark.Value) {
	if value != nil {
		e.data = append(append(e.data, value.Type()...), '(')
	}
	switch value := value.(type) {
	case nil:
		e.data = append(e.data, '(')
	case starlark.NoneType, starlark.Bool, starlark.Int, starlark.Float, *starlarkstruct.Module:
		e.data = append(e.data, value.String()...)
	case starlark.String:
		e.appendText(string(value))
	case starlark.Bytes:
		e.appendText(string(value))
	case starlark.Tuple:
		e.appendTuple(value)
	case *starlark.Builtin:
		e.data = append(e.data, value.Name()...)
		e.appendValue(value.Receiver())
	case handle, *starlark.List, *starlark.Set, *starlark.Dict, *starlark.Function:
		if !e.appendReference(value) {
			e.appendElements(value)
		}
	default:
		e.data, e.isIncomplete = append(e.data, value.String()...), e.isIncomplete || value.Type() != "range"
	}
	e.data = append(e.data, ')')
}

// appendTuple encodes a tuple as the hash of its elements, which it remembers: a tuple can have another one many times.
func (e *stateEncoder) appendTuple(tuple starlark.Tuple) {
	address := tupleAddress{unsafe.SliceData(tuple), len(tuple)}
	hash, isKnown := e.tupleHashes[address]
	if !isKnown {
		start, referenceCount := len(e.data), len(e.references)
		e.appendElements(tuple)
		hash, e.data = xxh3.Hash128(e.data[start:]), e.data[:start]
		if len(e.references) == referenceCount { // Otherwise the next encoding has references in place of values.
			e.tupleHashes[address] = hash
		}
	}
	encoded := hash.Bytes()
	e.data = append(e.data, encoded[:]...)
}

func (e *stateEncoder) appendElements(container starlark.Value) {
	switch container := container.(type) {
	case handle:
		if e.data = container.file.AppendState(e.data); e.isAtBarrier {
			e.data = container.file.AppendCachedState(e.data)
		}
	case *starlark.Function:
		e.data = append(e.data, container.Position().String()...)
		for index := range container.NumParams() {
			e.appendValue(container.ParamDefault(index))
		}
		for index := range container.NumFreeVars() {
			_, value := container.FreeVar(index)
			e.appendValue(value)
		}
	case *starlark.Dict:
		for _, item := range container.Items() {
			e.appendElements(item)
		}
	case starlark.Iterable:
		for element := range starlark.Elements(container) {
			e.appendValue(element)
		}
	}
}

// declareBarrierState is called in io.barrier. It declares nothing if a caller may have an operand pending, which the
// interpreter does not expose.
func (t *loopTracker) declareBarrierState() {
	t.encoder.isAtBarrier = true
	defer func() { t.encoder.isAtBarrier = false }()
	if state := t.encodeCallers(1, t.script.liveSets); state != nil {
		record.DeclareState(t.rank, t.session.AppendCachedState(state), false)
	}
}

// encodeCallers returns the local state of the frames from firstDepth on, or nil if liveSets lacks the position of one.
func (t *loopTracker) encodeCallers(firstDepth int, liveSets map[sourcePosition]liveSet) []byte {
	e, thread := &t.encoder, t.thread
	return e.encodeState(func() {
		if t.script.hasCheckpoint {
			e.data = fmt.Append(e.data, t.rank.GetIndex())
		}
		for depth := firstDepth; depth < thread.CallStackDepth(); depth++ {
			frame := thread.DebugFrame(depth)
			live, isAnalyzed := liveSets[convertPosition(frame.Position())]
			e.data, e.isIncomplete = append(e.data, frame.Position().String()...), e.isIncomplete || !isAnalyzed
			e.appendFrame(frame, live)
		}
		for _, iterator := range t.iterators {
			if !iterator.site.isWhile {
				e.appendValue(starlark.Tuple{iterator.Iterable, starlark.MakeInt(iterator.index)})
			}
		}
	})
}
