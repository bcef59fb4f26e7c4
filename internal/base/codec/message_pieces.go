package codec

import "reflect"

// minimumPieceLength is the length from which MarshalPieces refers to a byte slice.
const minimumPieceLength = 4 << 10

// MarshalPieces returns the result of MarshalMessage as a prefix and the pieces that follow it, which alias the long byte slices of value.
func MarshalPieces(value any) (prefix []byte, pieces [][]byte, err error) {
	pointer := reflect.ValueOf(value)
	l := getLayout(pointer)
	if l == nil {
		prefix, err = Marshal(value)
		return prefix, nil, err
	}
	suffix := l.appendValue(make([]byte, 0, usualLength), pointer.UnsafePointer(), &pieces)
	if len(pieces) == 0 {
		return suffix, nil, nil
	}
	return pieces[0], append(pieces[1:], suffix), nil
}

// UnmarshalPieces is UnmarshalInPlace for the results of MarshalPieces.
func UnmarshalPieces(prefix []byte, pieces [][]byte, value any) error {
	return unmarshalMessage(prefix, value, &decoding{isInPlace: true, pieces: pieces})
}
