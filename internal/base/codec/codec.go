// Package codec is the binary encoding of messages, work units and stored records.
//
// It is CBOR: unlike JSON it carries a count of 12,000 digits without a base conversion, and unlike gob it is
// deterministic, needs no set-up per message and tells nil from empty. A field without a cbor tag uses its json tag.
package codec

import (
	"math"

	"github.com/fxamacker/cbor/v2"
)

var (
	encoder       = requireValue(cbor.EncOptions{Time: cbor.TimeRFC3339Nano, Sort: cbor.SortBytewiseLexical}.EncMode())
	decoder       = newDecoder(cbor.ExtraDecErrorNone)
	strictDecoder = newDecoder(cbor.ExtraDecErrorUnknownField)
)

func newDecoder(extraErrors cbor.ExtraDecErrorCond) cbor.DecMode {
	return requireValue(cbor.DecOptions{
		MaxArrayElements:  math.MaxInt32,
		MaxMapPairs:       math.MaxInt32,
		UTF8:              cbor.UTF8DecodeInvalid, // File names are arbitrary bytes.
		ExtraReturnErrors: extraErrors,
	}.DecMode())
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Marshal returns the binary form of value. Equal values give equal bytes.
func Marshal(value any) ([]byte, error) { return encoder.Marshal(value) }

// MustMarshal is Marshal for a value whose type has an encoding for all its values. It panics on any other.
func MustMarshal(value any) []byte { return requireValue(Marshal(value)) }

// Unmarshal decodes the result of Marshal into the pointer value.
func Unmarshal(data []byte, value any) error { return decoder.Unmarshal(data, value) }

// UnmarshalStrictly is Unmarshal that returns an error for a field that the type of value lacks.
func UnmarshalStrictly(data []byte, value any) error { return strictDecoder.Unmarshal(data, value) }
