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
	decoder       = newDecoder(trustedLimits, cbor.ExtraDecErrorNone)
	strictDecoder = newDecoder(trustedLimits, cbor.ExtraDecErrorUnknownField)
)

// trustedLimits admits whatever a container of untrusted values, such as a snapshot, has added to their depth.
var trustedLimits = Limits{Depth: 256, ElementCount: math.MaxInt32}

// Limits bounds untrusted input. An element of one byte can decode to a struct of hundreds.
type Limits struct {
	// Depth is the number of nested arrays and maps, and ElementCount the length of each. They are at least 4 and 16.
	Depth, ElementCount int
}

// Unmarshal is the function Unmarshal that tests l before it allocates.
func (l Limits) Unmarshal(data []byte, value any) error {
	return newDecoder(l, cbor.ExtraDecErrorNone).Unmarshal(data, value)
}

// Check returns an error if data exceeds l.
func (l Limits) Check(data []byte) error {
	return newDecoder(l, cbor.ExtraDecErrorNone).Wellformed(data)
}

func newDecoder(limits Limits, extraErrors cbor.ExtraDecErrorCond) cbor.DecMode {
	return requireValue(cbor.DecOptions{
		MaxNestedLevels:   limits.Depth,
		MaxArrayElements:  limits.ElementCount,
		MaxMapPairs:       limits.ElementCount,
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
