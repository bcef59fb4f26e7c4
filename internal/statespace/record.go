package statespace

import (
	"math"

	"github.com/fxamacker/cbor/v2"
)

// recordDecoder accepts lists of any length, and strings that are not UTF-8.
var recordDecoder = func() cbor.DecMode {
	mode, err := cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}()

// EncodeRecord returns the CBOR of a structure that holds counts or equations. It must have no maps, so that
// equal records have equal bytes.
func EncodeRecord(record any) []byte {
	data, err := cbor.Marshal(record)
	if err != nil {
		panic(err) // Only a type that CBOR lacks is an error.
	}
	return data
}

// DecodeRecord is the inverse of EncodeRecord.
func DecodeRecord(data []byte, record any) error { return recordDecoder.Unmarshal(data, record) }
