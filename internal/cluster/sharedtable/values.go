package sharedtable

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
)

// keyList is one byte string on the wire.
type keyList []digest.Hash

// MarshalBinary implements encoding.BinaryMarshaler.
func (l keyList) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, len(l)*len(digest.Hash{}))
	for index := range l {
		data = append(data, l[index][:]...)
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *keyList) UnmarshalBinary(data []byte) error {
	const keyLength = len(digest.Hash{})
	if len(data)%keyLength != 0 {
		return fmt.Errorf("the keys have %d bytes, expected a multiple of %d", len(data), keyLength)
	}
	*l = make(keyList, len(data)/keyLength)
	for index := range *l {
		(*l)[index] = digest.Hash(data[index*keyLength:])
	}
	return nil
}

// valueList is compressed on the wire: the outcomes of a batch have kilobytes each, most are equal, and the
// others are similar. A value is the index of an equal earlier one, or its own index, its length and its bytes.
type valueList [][]byte

// maximumValueCount bounds the memory of a decoded valueList.
const maximumValueCount = 1 << 20

var errInvalidValues = errors.New("the values have an index or a length that is out of range")

// MarshalBinary implements encoding.BinaryMarshaler.
func (l valueList) MarshalBinary() ([]byte, error) {
	var data []byte
	firstIndexes := map[string]int{}
	for index, value := range l {
		if firstIndex, exists := firstIndexes[string(value)]; exists {
			data = binary.AppendUvarint(data, uint64(firstIndex))
			continue
		}
		firstIndexes[string(value)] = index
		data = append(binary.AppendUvarint(binary.AppendUvarint(data, uint64(index)), uint64(len(value))), value...)
	}
	return s2.Encode(nil, data), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. Equal values share their memory.
func (l *valueList) UnmarshalBinary(compressed []byte) error {
	if size, err := s2.DecodedLen(compressed); err == nil && size > api.MaximumRequestSize {
		return fmt.Errorf("the values have %d bytes, limit is %d", size, api.MaximumRequestSize)
	}
	data, err := s2.Decode(nil, compressed)
	if err != nil {
		return err
	}
	for *l = nil; len(data) > 0; {
		index, indexSize := binary.Uvarint(data)
		if indexSize <= 0 || index > uint64(len(*l)) || len(*l) == maximumValueCount {
			return errInvalidValues
		}
		if data = data[indexSize:]; index < uint64(len(*l)) {
			*l = append(*l, (*l)[index])
			continue
		}
		length, lengthSize := binary.Uvarint(data)
		if lengthSize <= 0 || length > uint64(len(data)-lengthSize) {
			return errInvalidValues
		}
		data = data[lengthSize:]
		var value []byte // An empty value means that the key has none.
		if length > 0 {
			value = data[:length:length]
		}
		*l, data = append(*l, value), data[length:]
	}
	return nil
}
