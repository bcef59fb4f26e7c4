package stripefs

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/instrument"
)

// This file tells the search of schedules about the fields that a changed build has added to the client, such as a cache.

// modeledFields lists the fields that no result after a barrier depends on, or that File.AppendState encodes.
var modeledFields = map[reflect.Type][]string{
	reflect.TypeFor[Client]():  {"network", "local", "undeletedFiles", "single", "placement", "writtenEnd", "simulation", "results"},
	reflect.TypeFor[Session](): {"sharedData", "requestState", "rank", "client", "nextSite", "entrySite", "amendCall", "handleCount", "writtenEnds"},
	reflect.TypeFor[File]():    {"session", "path", "entry", "isClosed", "handle"},
}

// MayCacheResults reports whether a Client, Session or File has a field outside modeledFields that is more than a counter or a flag.
func MayCacheResults() bool { return hasCacheField() }

var hasCacheField = sync.OnceValue(func() bool {
	for owner, names := range modeledFields {
		for field := range owner.Fields() {
			if !slices.Contains(names, field.Name) && mayHoldResult(field.Type) {
				return true
			}
		}
	}
	return false
})

func mayHoldResult(fieldType reflect.Type) bool {
	switch fieldType.Kind() {
	case reflect.Array:
		return mayHoldResult(fieldType.Elem())
	case reflect.Struct:
		return !isOpaqueType(fieldType) &&
			slices.ContainsFunc(slices.Collect(fieldType.Fields()), func(field reflect.StructField) bool { return mayHoldResult(field.Type) })
	case reflect.Map, reflect.Slice, reflect.String, reflect.Pointer, reflect.Interface:
		return true
	default:
		return fieldType == reflect.TypeFor[ID]()
	}
}

// isOpaqueType reports whether values of valueType can differ between equal executions, or belong to the recorder.
func isOpaqueType(valueType reflect.Type) bool {
	packagePath := valueType.PkgPath()
	return valueType == reflect.TypeFor[time.Duration]() || valueType.Kind() == reflect.Struct &&
		!slices.Contains([]string{"", reflect.TypeFor[Client]().PkgPath(), "bytes", "container/list", "strings"}, packagePath)
}

// AppendCachedState appends the fields of s and its client that are outside modeledFields, for record.DeclareState.
func (s *Session) AppendCachedState(state []byte) []byte { return s.appendAddedFields(state, s) }

// AppendCachedState is Session.AppendCachedState for f.
func (f *File) AppendCachedState(state []byte) []byte { return f.session.appendAddedFields(state, f) }

func (s *Session) appendAddedFields(state []byte, owner any) []byte {
	if !MayCacheResults() {
		return state
	}
	encoder := fieldEncoder{rank: s.rank, references: map[pointerKey]int{}}
	if state = encoder.appendValue(state, reflect.ValueOf(owner)); owner == s {
		state = encoder.appendValue(state, reflect.ValueOf(s.client))
	}
	return state
}

// fieldEncoder encodes Go values independently of their addresses, and of the IDs that a schedule has assigned.
type fieldEncoder struct {
	rank       instrument.Rank
	references map[pointerKey]int
}

type pointerKey struct {
	address     uintptr
	pointerType reflect.Type
}

func (e fieldEncoder) appendValue(state []byte, value reflect.Value) []byte {
	if !value.IsValid() || isOpaqueType(value.Type()) {
		return append(state, '-')
	}
	state = append(state, '(')
	switch value.Kind() {
	case reflect.Func, reflect.Chan, reflect.UnsafePointer, reflect.Uintptr:
	case reflect.Pointer:
		key := pointerKey{value.Pointer(), value.Type()}
		if number, isKnown := e.references[key]; isKnown {
			return fmt.Append(state, "#", number, ")")
		}
		e.references[key] = len(e.references)
		state = e.appendValue(state, value.Elem())
	case reflect.Interface:
		state = e.appendValue(state, value.Elem())
	case reflect.Struct:
		for field, member := range value.Fields() {
			if !slices.Contains(modeledFields[value.Type()], field.Name) {
				state = e.appendValue(state, member)
			}
		}
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8 {
			return fmt.Append(state, xxh3.Hash128(value.Bytes()), ")")
		}
		for index := range value.Len() {
			state = e.appendValue(state, value.Index(index))
		}
	case reflect.Map:
		state = e.appendMap(state, value)
	case reflect.String:
		state = fmt.Append(state, xxh3.HashString128(value.String()))
	default:
		if value.Type() == reflect.TypeFor[ID]() {
			return fmt.Append(state, instrument.GetCanonicalID(e.rank, value.Uint()), ")")
		}
		state = fmt.Append(state, value)
	}
	return append(state, ')')
}

func (e fieldEncoder) appendMap(state []byte, container reflect.Value) []byte {
	type item struct {
		key   string
		value reflect.Value
	}
	var items []item
	for key, value := range container.Seq2() {
		items = append(items, item{string(fieldEncoder{e.rank, map[pointerKey]int{}}.appendValue(nil, key)), value})
	}
	slices.SortFunc(items, func(a, b item) int { return strings.Compare(a.key, b.key) })
	for _, current := range items {
		state = e.appendValue(append(state, current.key...), current.value)
	}
	return state
}
