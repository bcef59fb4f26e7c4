package stripefs

import (
	"bytes"
	"reflect"
	"slices"
	"time"

	"lakemoor.example/crashcut/sdk/wire"
)

// resultFieldNames are the fields of response whose numbers are results. Those in any other field are statistics.
var resultFieldNames = []string{"Errno", "Entry", "Replaced", "Size", "Generation", "Garbage"}

// ExtractResult implements record.Job.ExtractResult.
func ExtractResult(message wire.Request, reply []byte) []byte {
	var in request
	var out response
	if wire.DecodeInPlace(message.Message, &in) != nil || wire.DecodeInPlace(reply, &out) != nil {
		return reply
	}
	switch in.Operation {
	case opReadChunk: // The client fills a short result with zeros.
		out.Data = append([]byte{}, bytes.TrimRight(out.Data, "\x00")...)
	case opGetSize:
		out.Size = max(out.Size, in.Offset)
	}
	fields := reflect.ValueOf(&out).Elem()
	for index := range fields.NumField() {
		if !slices.Contains(resultFieldNames, fields.Type().Field(index).Name) {
			clearNumbers(fields.Field(index))
		}
	}
	return encodeValue(&out)
}

// clearNumbers zeroes value if it is a number or a time, and such parts of a struct, an array, a pointer or a map. A slice can be data.
func clearNumbers(value reflect.Value) {
	switch {
	case !value.CanSet():
	case value.CanInt(), value.CanUint(), value.CanFloat(), value.Type() == reflect.TypeFor[time.Time]():
		value.SetZero()
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			clearNumbers(value.Field(index))
		}
	case value.Kind() == reflect.Array:
		for index := range value.Len() {
			clearNumbers(value.Index(index))
		}
	case value.Kind() == reflect.Pointer && !value.IsNil():
		clearNumbers(value.Elem())
	case value.Kind() == reflect.Map:
		for _, key := range value.MapKeys() {
			element := reflect.New(value.Type().Elem()).Elem()
			element.Set(value.MapIndex(key))
			clearNumbers(element)
			value.SetMapIndex(key, element)
		}
	}
}
